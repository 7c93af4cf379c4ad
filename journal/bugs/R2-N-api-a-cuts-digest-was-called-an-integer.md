# The API's description called a cut's digest an integer

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** A cut has a text of hex digits there.

**Cause.** The description was not changed with the digest, and no test held a cut against it.

**Fix.** docs/openapi.yaml says `string`.

**Test.** `tests/kafka/test_batches.py::test_a_cut_is_as_the_api_describes_it`.

**Cost.** None.
