# N: A `drain` that died halfway kept other drains refused

**State:** fixed. **Against:** P56.

**How it showed.** Of three machines none was shown as draining, yet `drain` said that there would be fewer than two. An earlier
request had made the first of its two writes, and then its node and its client had died.

**Cause.** [The list of drains](N-drain-leaves-one-machine.md) counted that worker as leaving until it restarted, as nothing could
tell a dead request from a slow one.

**Fix.** Nothing needs to tell. The second write is now a swap, from the revision that the member's entry had before the first. A request
that finds an unfinished drain in its way changes that revision, and then takes the drain off the list. If the other request is
alive, its swap fails and it counts again (`cluster/drains.rs`).

**Test.** `tests/faults/test_evidence.py::test_a_drain_whose_request_has_died_halfway_does_not_keep_others_refused`. The story
`twin_drains` checks that only one of two drains begins.

**Cost.** Two drains at once, of which only one may begin, can each make the other start again.

**Since then** the list and the calling off have gone, as [a drain is one write](../a-day-on-a-fleet.md#many-drains-at-once).
