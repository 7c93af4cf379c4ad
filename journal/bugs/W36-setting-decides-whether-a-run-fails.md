# W36: Switching off one optimizer rule failed a run that otherwise finished

**State:** fixed. **Against:** P6, P14.

**How it showed.** With a damaged column that no query and no rule names, a run finished by default, and failed with
`BATON_DISABLED_RULES=prune-rule-columns`. A test and docs/guarantees.md had been given an exception for it.

**Cause.** That rule decides which columns are decoded, and so which damage is noticed. It is part of what a run means, and
yet it had a switch.

**Fix.** The rule has no switch. `all` and `random` leave it on, and its name is refused like any unknown one. Both
exceptions are gone. The script that first showed the bug asks `baton config` whether the name is still accepted, but that
command reads no setting. So it now stops at the refusal, after `none` and `all` have given the same outcome.

**Test.** `tests/test_errors.py::test_no_switch_decides_whether_damage_is_noticed`, and
`test_a_tie_does_not_decide_whether_damage_is_noticed` on all clusters again.

**Cost.** A worker whose `BATON_DISABLED_RULES` names the rule no longer starts.
