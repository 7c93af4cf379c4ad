# A fork over a replaced input was told to try again, which could not help

**State:** fixed.

**Found by:** a lead of the round's opening check, which was then tried on a42355aa.

**How it showed.** A run had its own copy of an input, whose file was then replaced. A fork with another filter retried for 15 s, and advised trying
again.

**Cause.** With other pins it made a new copy from the original. A change counted as passing, since a new submission would pin anew.

**Fix.** A fork that reads no more than its parent keeps the pins and the copy. One that reads more is refused at once, with the advice to
`--refresh`.

**Test.** `tests/test_inheritance.py::test_a_fork_that_cannot_copy_a_replaced_input_is_not_told_to_try_again`,
`test_a_fork_that_reads_less_of_a_corrected_input_has_its_parents_copy`.

**Cost.** A fork does not prune a copied input further.
