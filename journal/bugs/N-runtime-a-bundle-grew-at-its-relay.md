# N: A bundle grew a hundredfold at its relay

**State:** fixed. **Against:** P75.

**How it showed.** Nine workers in a grid shuffled a stream. Some files repeated two texts of 8 kB, and the others had short texts
that all differ. One relay sent one receiver 5.6 MB without credit, where its three channels may bring 48 KiB, and the whole
edge 4 MiB. The excess grows with the number of workers. No worker was seen to pass its budget.
With `ORDER BY ... LIMIT`, the relay's partial top-k did the same to quiet rows, and 24 MB waited at one worker.

**Cause.** A bundle was measured as it lay in its sender, where the rows share a dictionary. The relay joins the bundles of its row.
If one of them has no dictionary, every row gets its own copy of its text.

**Fix.** A text counts for each row that has it. Rows that are too large by that measure go as ordinary batches, which keep
their dictionaries. A relay drops the result of its top-k if that would take over eight times what came, and passes the rows on as they are.

**Test.** `tests/test_bundles.py`

**Cost.** Fewer rows with texts travel in bundles, and the lengths of their texts are added up. Not measured.
