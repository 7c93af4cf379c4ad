# A catalog member's note of leaving kept three of five from rebuilding

**State:** fixed. **Against:** P43, P123. **Found by:** the review of the fix for [R2-H1](R2-H1-a-restart-and-a-death-close-the-catalog.md).

**How it showed.** A member began to rejoin through two others, which then died. Three sound members were up, one of them with every
acknowledged write, and they waited for the dead.

**Cause.** A member with a note counted towards a rebuild only if the best log reached the note. The note says how far the cluster's log went,
which can be beyond all that the member ever had.

**Fix.** A member with a sound log counts, as that log has all that it has confirmed. The note matters only for one without.

**Test.** `a_member_that_began_to_rejoin_after_the_best_log_ended_counts_towards_a_rebuild`, in `crates/catalog/tests/catalog/rebuilt.rs`.

**Cost.** None.
