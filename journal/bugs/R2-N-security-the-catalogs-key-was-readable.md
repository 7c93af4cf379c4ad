# Every user of a machine could read the key of encrypted submissions

**State:** fixed.

**Found by:** the review of the fixes of the guards.

**How it showed.** `baton certs` wrote `tokens.pub` with the mode 0644.

**Cause.** It was a public key until submissions were encrypted by it.

**Fix.** It gets the mode of `node.key`. The changelog has the step for existing files.

**Test.** The check of modes in `tests/test_security.py`.

**Cost.** None.
