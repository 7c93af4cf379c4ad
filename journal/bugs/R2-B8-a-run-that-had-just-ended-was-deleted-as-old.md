# B8: `delete --ended-before` took a run that had just ended

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** A long run ended under fc3fce1, and was deleted as old right after the upgrade.

**Cause.** That release noted no end, and the submission stood for it.

**Fix.** A run is old only if its end is known. The command says how many it has left for that reason.

**Test.** `tests/formats/test_formats.py::test_a_run_whose_end_has_no_date_is_not_deleted_for_its_age`.

**Cost.** Such runs must be deleted by id.
