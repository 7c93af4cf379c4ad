# N: Several operators bounded their work by rows, however wide those were

**State:** fixed. **Against:** P5, P48, P75.

**How it showed.** After [the same fault in windows](N-memory-files-decide-whether-a-window-pauses.md), other operators were given 40,000 keys
of 10 kB, made from a dictionary's text, on workers with 512 MiB. A top-k was paused, although it needs ten rows. `DISTINCT` and
`GROUP BY` finished from 40 files, and were paused from one. A sink of such texts took a worker to 644 MiB, and was paused.

**Cause and fix.** Each of these had a bound in rows alone, and now also has one in bytes.

| what | its new bound |
| --- | --- |
| The candidates of a partial top-k, with their keys | pruned at 16 MiB, and passed on once 32 MiB are kept |
| The groups of a partial aggregate or `DISTINCT`, if they have over 512 bytes each | passed on at a quarter of a thread's memory, or 32 MiB |
| The source rows of one step of a lane, which holds all that it sends | 32 MiB of texts, counted for each row that repeats them |
| The dictionary that all batches of a prepared column share | given up at an eighth of a thread's memory, or 16 MiB |
| A worker's sample of a sink | 16 MiB, or eight rows for each range |

**Test.** `test_wide_keys_stay_within_the_budget_however_the_files_are_split` and
`test_a_sink_of_wide_texts_from_one_file_stays_within_the_budget` in `tests/test_memory.py`.

**Cost.** A partial aggregate whose wide groups pass the bound sends some of them several times. A prepared column with more distinct
text than the bound has no shared dictionary, and may take more room. The ranges of a sink of wide rows are less even. Time was not measured.

[Long texts that are made from short values](N-memory-one-batch-makes-too-much-for-a-step.md) were fixed later.
