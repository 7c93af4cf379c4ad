# Reasons with codes: written, and not merged

**Problem.** A reason is a text, and its code is found by matching that against a table of wordings. A text that is not in the table has the code `other`,
which two independent checks saw for a moment after the catalog restarted. The catalog's errors are texts too, and code branches on how they begin.

**The change** is [coded-reasons.patch](coded-reasons.patch), against commit 90a3aae3.

- A `Reason` has a `Code`, given where the text is made. `file_out_of_reach` is new. For a text that an earlier release has stored, the rest of the record tells the code.
- `Unavailable` is an enum, and each variant has a code. The simulator fails a pause whose code is `other`.
- The tuple variants of calls and markers get named fields. A refused token's dates, and a hint's suggestion, are no longer read from their words.

The other way, to add the missing wordings to the table, would leave the next new text without a code.

**Why it is not merged.** It passes Clippy, but has never been built or run. It touches recovery and the stored record, and there was no time left for the simulator and the fault tests.

**To finish it.** Run those and tests/formats, write docs/reasons.md again with `baton reasons`, and check that the simulator's planted patches apply. Wording would still be matched in
`frontend/refresh.rs` and `frontend/forks/questions.rs`, which need a typed origin in `Diagnostic`, and in `protocol/failure.rs` and `columns/eval/failing_row.rs`.

**A trap.** The patch splits `RetryableFailure::OtherRelease` from `Halted`. A `matches!` on `Halted` that means the former still compiles, so look at each one after a rebase.
