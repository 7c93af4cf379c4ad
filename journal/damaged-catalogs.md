# Damage in the catalog's own storage

Raft keeps the members' logs equal. It does not keep their databases equal: each member compares and reads on its own
disk, whose pages have no checksums, and a member that catches up is sent a copy of the leader's file. The launcher used to
look at a disk only before etcd started ([returning members](returning-catalog-members.md)). These checks now cover the rest.

| Who | checks | and on damage |
| --- | --- | --- |
| A client (`etcd/answers.rs`) | every answer: the checksums, that a value and its revision agree, and that a refusal shows another revision | asks the next member |
| A client (`etcd/confirm.rs`) | that a second member agrees with every read and every swap | asks the next pair |
| A learner (`launcher/rejoin.rs`) | the checksum of every record, before it asks for its vote | discards its copy, and begins again |
| A running member (`launcher/scrub.rs`) | the same, every 2 s or at most a tenth of the time, and that no majority of the members has other records at the same revision, or has carried out another number of writes | sets its data aside, and rejoins |
| A launcher whose etcd keeps crashing (`launcher/crashes.rs`) | whether etcd runs on an empty folder, between two crashes | sets its data aside |
| The embedded catalog (`embedded/table.rs`) | every value that it reads, against its checksum and the revision that it remembers | opens the file again |

## Why these are enough for one bad disk

A member's database can part from the others only where a transaction compares. A swap compares the record that holds the
key's revision. If that is damaged, the member skips this swap and all later ones, and so the damaged record stays, and
every read of the key shows it. A creation compares the versions of both of the key's records, so one bad bit cannot make
it succeed. What is left is a read that fails once and is right afterwards. Only a comparison with another member
finds that, so clients [have every answer confirmed](bugs/N-catalog-an-old-value-after-damage-that-vanishes.md).

A damaged member leaves only if the others have a quorum without it, or if all are present, when the launchers rebuild the
cluster from the disks that are left. Otherwise it stays, as its log is sound and its answers are checked.

Whatever may have lost a write ends the incarnation, so that [the workers bring the catalog up to date](a-catalog-that-forgets.md):
a rebuild, a new founding, a member that is outvoted (the majority may be copies of one bad disk), and an embedded catalog
whose file does not hold exactly what it has acknowledged.

## What was not used

etcd has a periodic check for corruption of its own. It raises an alarm that stops the whole cluster until an operator
clears it, where one member should be replaced.
