# A refresh with other columns changed what the SQL means

**State:** fixed.

**Found by.** The fourth independent check of clients and connectors.

**How it showed.** A watch list's column was renamed, and `provider_id IN (SELECT provider_id FROM watch)` flagged every claim from the next
refresh on. An added column took a name from the outer query, joined a `DISTINCT *` or a `NATURAL` join, or broke a window's ties.
Reordered columns swapped under `UNION ALL SELECT *`. A rule whose column was gone failed the run.

**Cause.** Each refresh compiles the workflow's text against the new columns. Only the types of the columns that remained were checked.

**Fix.** A refreshed snapshot notes the columns of the run's first submission, and the compiler shows queries only those, in that order.
Forks, previews and recomputations have the note with the snapshot. The run pauses if a column is gone that the first submission uses, or
that a rule in its state names. One that could only break a tie may go. An amendment is checked against the newest refresh.
A run of an earlier release gets its meaning back at its next refresh, or pauses; its saved versions stay as they are.

A fork with `--refresh` is a new run, and sees that input as a submission would. It is refused if its workflow and output are unchanged and a
used column is gone. Streams find their columns by name, a sweep's runs share one snapshot, and models have no `refresh`, so those needed no change.

To rearrange the snapshot itself was rejected: filters go by position, and other machines survey the files again.

**Test.** `tests/test_refreshed_columns.py`, `tests/faults/test_upgraded_columns.py`.

**Cost.** A new column can be used only by a fork with `--refresh`. During a rolling upgrade, a refresh with added or reordered columns waits for
the last worker. One that loses a column waits for the version before it, if the workflow has rules.
