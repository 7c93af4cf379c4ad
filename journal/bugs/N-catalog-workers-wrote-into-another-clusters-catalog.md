# N: Workers wrote into another cluster's catalog

**State:** fixed. **Against:** P24, P43, P49, P50, P70.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of three catalog machines was emptied and given to another cluster, with its address. Whenever a remaining member
paused briefly, the first cluster's workers could create their runs in the second's etcd. The second then listed runs that no one had given it. If
their term was above its own, every list there hung until all of it was restarted.

**Cause.** A creation or a removal succeeds in any etcd. It went to whichever member answered a probe first, and only the confirmation
afterwards failed. Two moved members of five would also confirm each other. And a worker that read a record of a later term than the catalog's
read the term again, without end.

**Fix.** The probe reads the stamp, and the write goes only to a member with the incarnation that the client has had confirmed. The same holds for
the list of revisions, and a refusal counts only if both members have one incarnation. Of five addresses, three must show a new incarnation
(`etcd/strangers.rs`). A record of an unknown term raises the reader's promise, so a recovery begins a later term.

An independent tester found that a worker that reached only two of five said that those two "disagree". It now says that they agree, and that three are needed.

**Test.** `crates/catalog/tests/catalog/strangers.rs`, and the story `stray_record`.

**Cost.** A client that has not read since the catalog started reads once before it creates or removes a key. With five members, a worker
must reach three once after each start of its own or of the catalog. If most of a worker's addresses go to another catalog, that is its
catalog from then on: nothing tells it from a restore.

**Attempts that failed.** None. A comparison with the stamp in each write was not tried: a member that misread it would skip the write.
