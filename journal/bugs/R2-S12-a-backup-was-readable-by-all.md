# S12: A backup into an existing folder could be read by all

**State:** fixed.

**Found by.** The round's opening check of security.

**How it showed.** Blobs with restricted rows had the mode 0644, in folders of 0755.

**Cause.** Only a top folder that the command had made itself was private.

**Fix.** The command has the umask 077, and closes `blobs/` each time, with what earlier backups have put there.

**Test.** `tests/test_backup_commits.py::test_a_backup_into_an_open_folder_is_closed_to_other_users`.

**Cost.** Two users of a host cannot share a folder for backups.
