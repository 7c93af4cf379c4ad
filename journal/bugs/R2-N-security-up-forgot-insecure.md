# `baton up` forgot `--insecure`

**State:** fixed.

**Found by:** the review of the fix for S6.

**How it showed.** A worker that a later `up` restarted refused a proxy's user, whom the others served.

**Cause.** `cluster.json` did not keep the option.

**Fix.** It does. `BATON_INSECURE=false` takes it back, and a change is refused while nodes run.

**Test.** `tests/test_other_users.py::test_up_remembers_whether_it_is_insecure`.

**Cost.** None.
