# C18: Memory is not counted for one folder that is named as many inputs

**State:** fixed. **Against:** P75, P77, P96.

**How it showed.** A submission of 3 kB that names one folder 256 times kills the worker that takes it. A folder has
8,000 Parquet files, which is few for terabytes of claims. A workflow names it as each of its 256 inputs, and reads one.
The worker lists and pins the folder 256 times, holds all those lists, and encodes them as one submission, until it is
killed. The run was never accepted, so the crash is held against none.

**Cause.** crates/submission/src/pinning.rs, `pin_likely_columns`, and `Submission::new` in submission.rs keep a `File`
for each file of each input. Nothing limits their number or claims their memory, and crates/frontend/src/submit.rs
copies them again for the catalog and the spare copies. (The coordinator's list of splits has no bound either: 100
inputs over `synthetic:claims=1000000000000` took a worker to 2 GiB too.)

**Fix.** The lists of a submission's files may take an eighth of a worker's memory for tables in all, and at least 32
MiB. Pinning stops there, and the workflow is refused with the line of the input. What a submission allocates is charged
to an account of its request. The cache of decoded submissions is bounded in bytes, and no longer only in number. For
the splits, see [their own entry](N-coordinator-the-list-of-splits-had-no-bound.md).

Submissions with over 4,096 files are stored one at a time. Without that, 40 at once, each just within the limit, took a
worker with 512 MiB to 1,068 MiB. With it the peak was 615 MiB, and over half were refused.

**Test.** `tests/hostile/cases/schemas/one_folder_as_every_input.yaml`.

**Cost.** The smallest workers refuse a workflow with over about 100,000 files with long names. The limit is in
docs/workflows.md.
