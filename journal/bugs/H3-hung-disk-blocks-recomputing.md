# H3: A stalled disk kept lost results from being computed again

**State:** fixed. **Against:** P20.

**How it showed.** The three machines that held a finished run's files died. On a fourth, which never had a copy, every
`open` hung. `baton results` got nothing for as long as that lasted.

**Cause.** A search for a file ends once every member has answered or is found dead. That worker was alive, and never
answered.

**Fix.** It answers that its disk does not. The search counts it as not heard, which never proves a file lost, and the
versions are computed again. See [the design](../stalled-disks.md).

**Test.** The story `stalled_bystander`.

**Cost.** Versions may be computed again although a copy is on a disk that is only stalled.
