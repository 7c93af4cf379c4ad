# S13: `baton_progress`, as an input, listed restricted runs

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** An outsider read that table, and got the id and the progress of a run that is in none of their lists.

**Cause.** Baton knew its own tables only by the four columns that a delivery adds.

**Fix.** `is_written_by_runs` knows the progress table by its columns too, so the rule of S1 holds for it.

**Test.** `tests/test_real_sources.py::test_the_progress_of_deliveries_is_refused_like_their_rows`.

**Cost.** Another table with the columns `uid`, `connection`, `run` and `version` is treated alike. A view can rename one.
