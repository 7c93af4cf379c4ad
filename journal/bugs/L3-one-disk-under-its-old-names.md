# L3: One disk counted under each of its old names

**State:** fixed. **Against:** P16, P19, P56.

**How it showed.** A machine was replaced twice under new names at its old address, and the others were renewed. Some
runs were then on one machine only.

**Cause.** Whoever listened at a member's address answered for it, and repair took the machine's label from the list.

**Fix.** A node refuses calls that are meant for another name, and repair counts the label in the answer. See [the
design](../evidence-of-copies.md).

**Test.** The story `reused_addresses`; `another_worker_at_the_address_is_not_taken_for_the_one_that_was_meant` in
`crates/net/tests`.

**Cost.** The protocol has changed.
