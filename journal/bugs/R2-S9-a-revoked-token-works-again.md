# S9: a revoked token worked again (K17, K18)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** A token that was made while no cluster answered worked again on empty folders, and also once its date had come if a fast clock
had made it. Any token worked again if the catalog was lost, and the only workers that knew of its revocation were forgotten or came back empty.

**Cause.** A token without a scope was taken by every cluster of its authority, and was revoked by its date alone. Once the catalog had opened,
all older tokens counted again.

**Fix.** A revocation's number is the count of the catalog's term and then the moment. So it is above every date, and the start of a term is above
every earlier revocation, even a lost one. The name `*` stands for everyone. It is revoked when a cluster is founded, and when the catalog opens
without `f + 2` machines' disks, which are all that a confirmed write need be on. `baton token` makes no token unless the cluster answers. A closed
catalog can answer it, and the group that `forget` asks for holds a scope too. `baton up --secure` makes its admin's token once the cluster is ready.
A token that is made for a copy of a cluster names that copy, unless its catalog is still closed. A copy takes the first cluster's tokens, as it may be that cluster at new addresses.

**Test.** `tests/test_cluster_rights.py`, and `assert_no_date_outlasts_a_revocation` in `tests/formats/test_formats.py`.

**Cost.** No token can be made without a catalog quorum. After such an opening everyone needs a new token, even if
the catalog's disk was current, as nothing can show that.

**Left.** Each has a strict xfail in `tests/test_cluster_rights.py`.

- A cluster of an earlier release takes tokens of no cluster until they expire, or their names are revoked. Its own first admin has one, and so has every user of
  fc3fce1. Nothing in such a token tells theirs from another cluster's, so to refuse them would lock a fleet out as it is upgraded.
- A worker of such a release knows nothing of `*`.

**Attempts that failed.** To count every disk without a note as lost ended all tokens when an upgrade from format 8 was killed half way;
`test_an_upgrade_that_is_killed_half_way_keeps_everything` found that. A token that is made before the founding cannot be bound: no cluster can tell that it is the first.
To end all tokens at every `forget` would lock a fleet out for one dead machine.

**Later.** What was left is closed: a token of no cluster is always refused, and earlier workers no longer join.
