# N: `why` showed no threshold if one key was a float and the other a decimal

**State:** fixed. **Against:** P35.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** A state table with the `DOUBLE` key 79269.19 was joined to a `DECIMAL(12, 2)`. The row was in the sink, but `why` said that the table had no
row for it. So it did for a date and a midnight in New York in the summer of 2150.

**Cause.** [The keys were compared in a join's type](W54-why-omits-the-threshold.md), but were brought to it by Arrow's cast. Queries have casts of their own for these types.

**Fix.** `why` uses those (`api/src/review/equality.rs`).

**Test.** The last five cases of `tests/test_why.py::test_why_matches_the_states_key_as_a_join_does`.

**Cost.** None.

**Attempts that failed.** None.
