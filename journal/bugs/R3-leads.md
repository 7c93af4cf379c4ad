# Leads and limits without a test

**State:** open. Independent checks saw each of these once, or read it in the code. None has a test yet. Those that could be a loss, a wrong answer or a leak come first.

## Delivery and upgrades

- By reading: a Kafka partition that loses only the marker which ends a run's last transaction is not noticed. Its readers wait until the run commits again.
- A frozen sink writer can still make a dropped Delta table again.
- Kafka forgets which fork has carried a run on after `offsets.retention.minutes`. Two such forks that deliver at the same time both deliver.
- The last look for a run's files covers 4,096 Delta commits, and no Iceberg snapshot of 0.2.0.
- A run that ends by `until` or a cancel gets no warning of records that false dates have kept out.
- By reading: "cancel the run first", as a refused carry-on advises, may drop later amendments. A fork that adds tables at a refresh writes its files before a helper run that may queue, so after an hour the sweep of orphans could take them.
- By reading: `backup --keep` lists `backups/` recursively, so a place below `blobs/` could lose its blobs. A restored run that ended before its original never renews its Kafka mark.
- Spark's `VACUUM` has not been run on partition folders whose names are escaped down to ASCII.

## Rights

- By reading: an admin's carry-on makes the admin the owner, so revoking the analyst no longer stops the run. A short answer after a long wait is not checked for its token's expiry.

## SQL, inputs and models

- A `LIMIT` or `OFFSET` that a subquery computes counts by value, so its pages do not fit those of constants. Of two fields of a struct that differ in capitals, an unquoted name means the lower-case one.
- The comparison with DuckDB compares no values for `fdiv`, `fmod`, `trunc` and `weighted_avg` of a `FLOAT`, medians of wide decimals, or `lag` with a fraction as its default. It has no operators, and 49 names that DuckDB lacks are only listed.
- `list_median` of the whole decimals -9 and -8 is -8, and in DuckDB -9. `arbitrary(DISTINCT x)` has come to be refused.
- An error in an unselected column of an ordered subquery has come to fail a `LIMIT` after a join.
- pandas' own Parquet files do not keep the order of a category of numbers, so nothing can refuse those.
- A stream's partition folders get their type from the first batch, so `k=250.1` and a later `k=250.10` merge. Under `id,paid,,` an unquoted `1,250` is read as 1. A padded header strips leading spaces from quoted values too. A PostgreSQL array that begins at 0 is renumbered.
- As saved files, a binary CatBoost `sum_models` gives log-odds, and LightGBM's `pred_early_stop` is not applied. `why` shows a rescaled column as a feature's value, and `taken` is true under an amendment.

## Crashes and waits

- One worker died of SIGSEGV, 0.6 s after a run had ended rightly, while it wrote its cache. About 100 more runs did not repeat it. That build was not optimized, and so needs deeper stacks. `host/src/resident.rs` was not ruled out.
- A stop that is killed before it lists what is left, or whose list the catalog loses, needs a restart or `forget`. Beyond 128 followers at a worker, the others hear of successors only every 30 s.
- A join in which millions of pairs fail takes minutes to report its error.
- With 20 Kafka runs and constant requests for their status, the workers opened about 10,000 connections to the brokers in four minutes.
