# R2-H2: After one old disk, three live members never had a quorum again

**State:** fixed. **Against:** P23, P43, P48. **Found by:** the round's opening check of stalls.

**How it showed.** One member froze, and an old disk and a laggard went on without it. It woke while their follower was down. When
that returned, no write ever succeeded again.

**Cause.** The two had written other entries at places that the frozen member had committed. Raft never looks at such places again. The
member answered heartbeats and reads, so its launcher said that it served, but it applied nothing. The third kept rejoining through it.
The comparison of databases needs two dissenters, and had one.

**Fix.** Launchers report where each term begins in their committed logs. A member has diverged if another has committed an entry of a later
term at a place where it has committed its own. One witness proves that. It stops its etcd, does not start from that disk beside the witness, and rejoins
a quorum. Without one, the witness [rebuilds](R2-H1-a-restart-and-a-death-close-the-catalog.md). Members rejoin through the one with the latest term.

An old disk has also forgotten terms, so both sides could have a leader of the same one. A member that starts from its disk while
another is absent therefore goes on from the clock's number of seconds. That does nothing for a log that `etcdctl snapshot restore` has
made, whose terms are higher, or if the clock has gone back. The clients' confirmation and the comparison of databases remain for those.

**Attempts that failed.** *Remove the absent from etcd whenever a majority goes on without them* (not built). It needs no detection, but
takes the votes of sound members, which nearly all absent ones are.

**Test.** `crates/catalog/tests/catalog/diverged.rs`, with three and five members, woken and restarted.

**Cost.** Each launcher asks the others four times a second, and reads its log after each election.
