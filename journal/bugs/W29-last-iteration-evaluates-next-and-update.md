# W29: The last iteration failed for an error that only `next` or `update` reads

**State:** fixed. **Against:** P14, P15.

**How it showed.** With `next: SELECT * FROM share`, where `share` divides by the number of iterations that are left, the
last version was never released. If a `next` only computed the same as a step, the outcome depended on `merge-equal-nodes`.

**Cause.** The node that raises a result's errors took its mark as feedback from the result's root. That root can be a
step's own node, which the last iteration does evaluate.

**Fix.** The node that checks a `next` or an `update` raises an error only where `NOT $last` holds. That is part of its
expression, so no later rule can lose it by merging or hoisting.

**Test.** `tests/cases/errors/last_iteration_has_no_feedback.yaml` and `only_iteration_has_no_feedback.yaml`. The random
workflows of `tests/generator/corners.py` have this kind too.

**Cost.** None known.
