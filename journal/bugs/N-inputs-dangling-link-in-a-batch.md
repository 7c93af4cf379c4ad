# N-inputs-dangling-link-in-a-batch: A link to nothing in a batch was retried for ever

**State:** fixed. **Against:** P13, P44.

**How it showed.** It was found by reading the code. Listing such a batch gave an error that counts as one machine's
trouble.

**Cause.** A link's missing target was not told from a missing mount.

**Fix.** If the link leads into [its own folder](N-inputs-a-stray-file-in-a-mount-point.md), the batch is refused, as most machines see it.
Otherwise that folder may be a mount, and the run is paused as in [H23](H23-removed-input-never-ends-the-run.md) while
no machine sees it.

**Test.** `crates/connectors/tests/inputs/folders.rs`: `a_name_that_can_never_be_read_is_the_inputs_fault`.

**Cost.** None known.
