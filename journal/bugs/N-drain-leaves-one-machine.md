# N: `drain` could leave one machine, or count on a damaged copy

**State:** fixed. **Against:** P56.

**How it showed.** It was found by reading. Two drains at once could each count on the other's machine, and a forgotten
machine counted as one that stays. A worker that drained also removed its copy on the word of replicas whose own had
been damaged unnoticed.

**Cause.** The check read the members and then wrote one member's entry, so nothing ordered two requests. Replicas
answered from memory.

**Fix.** A request writes [on the condition](../a-day-on-a-fleet.md#many-drains-at-once) that the entries that it counts on are unchanged, and forgotten machines
do not count (`cluster/drains.rs`). The replicas read each file before a worker that drains removes its own.

**Test.** The story `twin_drains`; `damage_that_no_one_has_found_yet_is_found_for_a_handover` in
`crates/store/tests/vouching.rs`.

**Cost.** A drain has the other replicas read all that it hands over.
