# N-inputs-twins-pinned-to-different-values: Two inputs over one file could be pinned to different values

**State:** fixed. **Against:** P8, P58.

**How it showed.** It was found by reading the code, and was not reproduced on a cluster, as it needs a write between
two pins of one submission.

**Cause.** If a file's values change and its footer does not, the two inputs have one fingerprint. The cache tells the
splits of such twins apart only by their order in the workflow. A later run with the same two contents in another order
could then take one's split for the other's.

**Fix.** A submission is refused, to be tried again, if inputs with one fingerprint differ in a column that both read.
Putting all columns into a split's key would have ended the sharing between workflows that pin different ones.

**Test.** `two_inputs_over_one_file_must_have_been_pinned_to_the_same_values` in `crates/submission/src/pinning.rs`.

**Cost.** None known.
