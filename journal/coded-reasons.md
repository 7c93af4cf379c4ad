# Reasons with codes

**Problem.** A reason was a text, and its code was found by matching that against a table of wordings. A text that is not in the table has the code `other`,
which two independent checks saw for a moment after the catalog restarted. The catalog's errors are texts too, and code branches on how they begin.

**The change:**

- A `Reason` has a `Code`, given where the text is made. `file_out_of_reach` is new. For a text that an earlier release has stored, the rest of the record tells the code.
- `Unavailable` is an enum, and each variant has a code. The simulator fails a pause whose code is `other`.
- The tuple variants of calls and markers get named fields. A refused token's dates, and a hint's suggestion, are no longer read from their words.

The other way, to add the missing wordings to the table, would leave the next new text without a code.

**Left.** Wording is still matched in `frontend/refresh.rs` and `frontend/forks/questions.rs`, which need a typed origin in `Diagnostic`, and in `protocol/failure.rs` and `columns/eval/failing_row.rs`.

**A trap.** `RetryableFailure::OtherRelease` was split from `Halted`. A `matches!` on `Halted` that means the former still compiles.
