# N: `run --overwrite` removed the user's own files from a table's folder

**State:** fixed. **Against:** P90.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A reviewer's `out/sinks/queue/decisions.csv` was gone after `baton run --overwrite`, without a word.

**Cause.** The folders of the earlier run's tables were removed with all that was in them.

**Fix.** Only files with the names that a run gives are removed, and a folder only if it is then empty (`client/src/output/table.rs`). Any other `.parquet` file there
would pass for rows of the new run, so the command refuses the folder before it submits anything.

**Test.** `tests/test_client.py::test_overwriting_leaves_the_users_files_in_a_tables_folder`.

**Cost.** That refusal. A link in place of a table's folder is now refused too, where it was removed, and so is a link to a folder in it.

**Attempts that failed.** An independent tester showed that the first fix overlooked `.parquet` files in subfolders, and that a file which it had kept in the folder of a
renamed sink stopped the next run. Another found a folder named like such a file, a hidden backup and a linked one. All are mended, and all but the link have tests.
