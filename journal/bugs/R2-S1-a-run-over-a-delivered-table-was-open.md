# S1: a run over a delivered table was open to those who may not read that table

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** A member of a group counted the rows of a review queue that a restricted run had delivered. An outsider could read that run, and a
fork of it with another query gave them every row.

**Cause.** Only the submitter was checked. The run's sources named just the connection, which was open.

**Fix.** Every snapshot passes `Cleared::add`, which matches on all kinds of input, so a new kind does not compile without its sources. A table that
runs write counts as having come from anywhere, which only those may read whom no restriction binds. Forks and readers of the run inherit that, and a
refresh adds it. A run whose table only comes to be written by runs [pauses](R2-N-security-a-refresh-delivered-restricted-rows.md).

**Test.** `tests/test_real_sources.py::test_a_run_over_what_runs_have_delivered_is_only_for_those_whom_no_restriction_binds` and
`test_a_run_pauses_when_a_refresh_finds_the_rows_of_runs_in_its_table`.

**Cost.** Any later restriction closes such a run to those outside its groups. A run that a42355aa accepted keeps the sources that it was stored with,
and so stays open until it is refreshed or deleted; an outsider's fork of it that keeps the input is refused.

**Later.** For earlier runs, [such a run counts as having read anything](../lasting-restrictions.md#runs-of-a42355aa) (`tests/formats/test_earlier_rights.py`).
