# F3: a fork that froze its rules scored by those of the wrong version

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** With `in_flight: 3`, a fork removed the `next` of a rule set. Another table's `next` then gave 150 and 200 where 250 was due.

**Cause.** The compiler took a rule set without a `next` for constant unless it had been amended, and let a `next` apply the iteration's rules in
place of the newest. The versions that a fork takes over can differ too.

**Fix.** A `next` always applies the newest rules, and `has_amended_rules` is gone. Every other use of a table's `start` or `next` in the compiler and
the optimizer was read. They guess sizes, or choose columns and are checked as the run goes, but for
[one](R2-N-forks-a-start-that-is-not-run-failed-a-fork.md).

**Test.** `tests/test_inheritance.py::test_a_next_applies_the_newest_rules_in_a_fork_that_freezes_them`.

**Cost.** With several versions in flight, a `next` that itself calls `rule_score` or `rules_hit` of such a rule set does so on the coordinator, as
for any other rule set. Steps are not affected, nor is `calibrate`.

**Not chosen.** Setting the flag for forks would have left the premise for the next feature to break.
