# C18: Memory is not counted for one folder that is named as many inputs

**State:** open. **Against:** P75, P77, P96.

**How it showed.** A submission of 3 kB that names one folder 256 times kills the worker that takes it. A folder has
8,000 Parquet files, which is few for terabytes of claims. A workflow names it as each of its 256 inputs, and reads one.
The worker lists and pins the folder 256 times, holds all those lists, and encodes them as one submission, until it is
killed. The run was never accepted, so the crash is held against none.

**Cause.** crates/submission/src/pinning.rs, `pin_likely_columns`, and `Submission::new` in submission.rs keep a `File`
for each file of each input. Nothing limits their number or claims their memory, and crates/frontend/src/submit.rs
copies them again for the catalog and the spare copies. (The coordinator's list of splits has no bound either: 100
inputs over `synthetic:claims=1000000000000` took a worker to 2 GiB too.) The cause comes from reading the code, and may
be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/many-inputs-over-one-folder-fill-a-worker.py`, which is expected to fail:
`scripts/known-bugs C18`. Default settings hit it alike with a larger folder. The files here have long names only to
keep the check short.
