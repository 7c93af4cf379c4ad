# Attempts to make a worker remove files by a stale record

An independent check of `repair.rs`, `old_files.rs`, `check_in.rs` and `retirement.rs` in `cluster/src`.

| what was assumed | cases | found |
| --- | --- | --- |
| the peers of a drain have a record that names what they are given | 8 seeds | [every copy was lost](N-catalog-a-drain-to-peers-with-a-stale-record.md); fixed |
| a worker that drains knows the present term | 40 seeds | the same loss by another path; fixed |
| a worker's first files are not old | 40 seeds | [not with an empty disk](N-catalog-a-new-worker-takes-new-files-for-old.md); fixed |
| those three fixes hold | 710 seeds of their stories, and 150 random ones | nothing |

**Only read.**

- The list of old files may be made under the term that the disk has promised. All that it needs is that the term had begun before the listing.
- Files that a worker is given between a recovery and its next list count as old, if it had known an earlier term. They wait for the same members as its others.
- A peer with a stale record may remove a copy that ordinary repair has sent it. The sender keeps its own, and sends it again.
- The note of a worker with an empty disk hides no record, as that worker has none. Whoever else knows of later members lists them before its own note.
- A returning worker gives the catalog its standings before it lists the members that it knows of. Files wait for it meanwhile, unless its own disk has it as
  relieved. A holder that knows only of relieved witnesses could then let its files go too soon. That takes a backup from when the cluster had one machine, and a holder that
  was down while the others joined. Rows are lost only if repair had no other copy to spread in that time.
  A story has since shown it, and it is [fixed](N-catalog-standings-came-before-their-members.md).

**The tests that `ab3d2cf2` changed** only gained waits, and check as much as before.
