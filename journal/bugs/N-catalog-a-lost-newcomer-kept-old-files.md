# N: A worker that was lost as it joined made others keep old files for ever

**State:** fixed. **Against:** P54, P56.

**How it showed.** About one random seed of the simulator in 200 failed with "old checkpoints are removed". A worker joined and was lost at once.
Another joined, and took files before it had listed its old ones. It never removed those. Any worker that restarted would have done the same, and
so would all after a restart of the catalog. A drain would have waited for `baton forget`.

**Cause.** [Old files wait until every member has checked in](N-catalog-a-recovered-run-lacks-files.md). A new worker was listed first, and checked in later.

**Fix.** A worker with an empty disk has nothing to give to the catalog, so it leaves its note before it is listed (`cluster/src/check_in.rs`).
A backup may then have the note and lack the name. So whoever else lists a name that the catalog lacks first removes its note.

**Test.** The story `lost_newcomer`. It failed in 8 of 8 seeds before.

**Cost.** One more write to the catalog whenever a name is first listed. A worker is listed only once it has read its disk's list of members, or after half a second.
The other waits stay: for a member that dies between a recovery and its check-in, or before it checks in with a disk that is not empty.

**Attempts that failed.** Two were dropped unbuilt. To wait for no retired member is unsafe: retirement copies the catalog's records, and a witness that
a recovery has missed may have others. Its files would go after 30 s of silence. To spare only a holder that began with an empty disk would help
until the next restart.
