# N: A wiped worker did not count while two other machines were down

**State:** fixed. **Against:** P24, P43.

**How it showed.** Of four machines, two were lost and a third came back with an empty disk under its old name. It and the
survivor were two machines with a quorum, but nothing was shown until `baton forget`. The simulator's operator
[had hidden that](T4-the-operator-forgot-too-much.md).

**Cause.** A worker that found only one witness could enrol only if at most one machine had not noted its name, even if that name
had enrolled before.

**Fix.** A name that has enrolled before, on the same machine and in the same turn, needs one witness and no more. Every recovery
knows that name already. Had the worker kept its disk, it would have counted all along, with the same machines away.

**Test.** The story `wiped_witness`, in which the catalog is then emptied and the absent machines return first. In
`wiped_newcomer` only two machines had the name, and a second disk is lost too.

**Cost.** None known.
