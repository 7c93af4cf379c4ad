# H13: Two machines that were long dead held up the catalog's next start

**State:** fixed. **Against:** P24, P43.

**How it showed.** Two of eight machines died. Much later the catalog lost its quorum for two seconds, and all runs waited for
`baton forget`.

**Cause.** A dead machine stayed a witness for ever.

**Fix.** A witness that has been silent for 30 s is retired, once others have copied all that it may have had: see [the
rule](../evidence-for-the-catalog.md). That takes three machines that answer.

**Test.** The story `long_dead`, which has no operator when machines die. The operator of the random seeds had hidden this (T4).
It now forgets a machine that is merely away only if another has not caught up, or if it is the last witness.

**Cost.** Each worker pings one other every 2 s. A retired machine that returns needs two witnesses to count again.
