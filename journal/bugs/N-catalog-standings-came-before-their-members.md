# N: Old files could go before every witness was heard

**State:** fixed. **Against:** P18.

**How it showed.** First [by reading](attempts-stale-records.md), and then in a story. A holder of a run's files was down while three machines
joined, and while the only other newcomer that it knew of was drained. The catalog and the first machine went back to a backup from when that machine was alone.
The holder returned, and its old files waited for the drained worker. That returned for a moment. The holder then removed them, though the three had
not been heard. Rows are lost if one of those has a record that names such a file, and no other copy is left. The story stops at the removal.

**Cause.** A returning worker gave the catalog its standings first, and listed the members that it knew of later, when it checked in. Its standings said that
it was gone, so no file waited for it any more. The members that had taken over from it were not listed yet, so no file waited for them either.

**Fix.** A worker that has a standing which the catalog lacks first lists the members that it knows of (`exchange_standings` in `cluster/src/standings.rs`).
A recovery already wrote them in that order, and a holder reads them in the other. Like a check-in, this assumes that the catalog does not go
back once more between the last listing and the write that follows it.

**Test.** The story `drained_witness`. It failed in 13 of 24 seeds before.

**Cost.** Each step of a retirement or a drain, and each return of a retired worker, reads the list of members and the standings once more.

**Attempts that failed.** None.
