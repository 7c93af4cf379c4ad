# A gateway's page passed for a stored backup

**State:** fixed.

**Found by:** an independent check of faults in outside services.

**How it showed.** A gateway answered one PUT with its maintenance page. `backup --keep 1` succeeded and removed the good backup, and the new one could not be restored.

**Cause.** Any 200 counted as a write.

**Fix.** Every file that a backup writes is read back and compared.

**Test.** `tests/test_backup_gateway.py`.

**Cost.** One more read of each new file.
