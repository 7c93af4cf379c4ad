# H11: a loop that is amended more often than it iterates saves nothing, while it says `running`

**State:** open. **Found by:** the round's opening check of the core.

**How it showed.** A state table was amended twice a second for 45 s. Each amendment was acknowledged, and no version was saved.

**Cause.** Each amendment outdates the epoch (`Lease::is_outdated_by`), and the next epoch begins the same iteration again.

**Fix.** None has been tried. An amendment should take effect after the iteration that is under way.

**Test.** `scripts/known-bugs H11` runs `tests/known_bugs/frequent_amendments.py`, which is expected to fail.
