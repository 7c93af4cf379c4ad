# Leads on memory

**A fetch without room ended as `NoRoom`.** By reading: only a report of the work before the loop became `FetchTooLarge`, but the first
versions are open by then, and theirs may come first. The next plainer plans still fetch. Any report of a worker that has yet to prepare now counts.
No test forces that order; `test_a_table_that_is_too_large_to_fetch_from_is_shuffled` would fail if it came about.

**`count(*)` over a cross join pauses.** Not reproduced. On two workers of 256 MiB, the self-joins of 30,000 and 300,000 claims finished in their first epoch,
and so did one of 20,000 with a condition on the iteration. Larger ones were not tried.

**A run that cannot yield for 300 s is no longer counted, and brief runs can overbook a worker.** Both are meant, or a stuck run would keep all others out.
The scheduler's count only decides who begins. Each worker's guard keeps its budget whoever is admitted:
see `test_a_worker_that_passes_its_budget_stops_only_the_runs_that_fill_it`. Iterations of 300 s were not played.
