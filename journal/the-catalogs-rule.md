# One rule for a catalog that may have lost writes

`crates/mirror` is the rule, and `crates/mirror/tests/model` drives that very code.
[replacing-the-catalog](replacing-the-catalog.md) says how nodes use it.

## The problem

Any two workers were the witnesses of each record. So a recovery had to hear every worker, and merge their records one by one. The first stopped
the fleet after a power cut if one machine stayed dead. The second was 3,600 lines, with most of the open bugs.

## The rule

Bold marks what was added to the first draft, while writing it as code or because the model failed.

1. Only founding and `restore` make a cluster, each with a random identity. **While no worker has noted a confirmed batch, an
   opening needs as many workers as a founding.**
2. A roster names two or more machines, **one worker on each as its mirror**, and `f`, **which is at most (machines − 2) / 2**.
3. The catalog's changes go to mirrors in numbered batches. One is confirmed once `f + 2` have synced it, and the catalog has
   noted that in the same term.
4. Answers and removals go only by a batch that was confirmed **in the present term**.
5. A change of roster is confirmed under the old one and the new. **After an opening, every roster of the loaded copy is old. One
   more batch follows a change.**
6. A worker that starts notes a confirmed batch **that was cut after it started**. A disk without a note counts as empty. **It may
   still sync batches.**
7. A catalog that starts from its disks is closed, and draws a new term with a random tag. Each worker promises that term and
   reports, to the catalog that it was configured with. **A higher promise makes the catalog close again.**
8. It loads the newest copy, which must reach every note. **Its own counts as its last confirmed or loaded batch.**
9. It opens once all but `f` of each of that copy's rosters have reported with a note, or else everyone has reported.
   **A forgotten machine counts as an empty disk that has reported. In line 5 it is waived only if all others of the old roster have the batch.**
10. Workers talk only to those with the tag of their open catalog, **which they never keep on disk**.

## The model

A step is one swap on etcd, one message or one fault. Any worker may make any swap, so two openers are just two orders of steps.
Messages are lost, repeated and delayed without bound. The faults:

- The catalog starts from anything that it has ever held, or from nothing. A delayed swap lands on it before it is closed.
- A second catalog runs from a backup, and the same workers reach both.
- A machine's disks go back to anything that they have held. Others are emptied, or forgotten: one old and `f + 1` in all, by
  the lowest `f` so far, and each counts until it has caught up.
- The roster changes to any other, with any `f`. Machines have several workers. All disks are cloned.

It checks that no answered write is lost, that none was answered with fewer than two copies, and that no worker takes a clone's
call. Each random history must then recover, and survive a power cut with `f` dead machines without an operator.

| search | size | processor time |
| --- | --- | --- |
| in CI: every history of 7 scenes of 2 or 3 workers; 4,500 random ones; every weakened form | 0.8 million states | 14 s |
| `every fewer-spares`, `forget-two`, `panel`: 4 or 5 machines | 0.8, 2.1 and 3.1 million states | 14, 32 and 80 s |
| `every another-machine --batches 2` | 1.7 million states | 25 s |
| `random 1000000`: up to 8 machines | 50 moves each, and about 15 worst restarts | under 12 minutes |

Run the longer ones with `cargo run --release -p baton-mirror --example model -- SEARCH`. None has a violation.

| weakened form (`--flaw`) | failures in 20,000 random histories |
| --- | --- |
| one copy fewer; any two copies; one report fewer | 2,915; 460; 3,050 |
| a change under only the new roster; only the old; a lower `f` at once; an opening by only the new | 93; 136; 3; 12 |
| workers count as machines; any worker reports for its machine | 40; 1,020 |
| empty disks count; forgotten machines count as heard | 113; 148 |
| the catalog's own copy counts as its last batch; answers from a loaded copy; any founding is believed | 75; 1,313; 2 |
| no promise; no notes; a note of what was confirmed already | 1,400; 0; 4 |
| no tag; a tag on disk | 2,386; 1,556 |
| *beyond its assumptions:* an unnoticed rollback; two old disks; two catalogs and two bad disks | 6,692; 22; 0 |
| a forgotten machine returns with its disk, beside an old one; a worker gets a disk that has run in a clone | 55; 51 |

Seven rare ones, both zeros among them, have a written history in `stories.rs` that fails only with the flaw. That chance never found
"no notes" shows what the random search can miss.

## What the first draft got wrong

- **`forget` as a waiver loses data that a living machine has.** Of four, three have a batch, and two of those die and are
  forgotten. The fourth reports first, which makes "all but one".
- **The catalog's own number can lie.** A delayed swap cuts a second batch 6 on a catalog that has gone back to 5. It ties with the true one.
- **A note of the confirmed number is too early.** A disk is lost while its report of batch 6 is on its way. It notes 5, counts as
  sound, and 6 is then confirmed with its help.
- **A lost founding comes back.** The catalog is emptied before its first batch, founds again with other machines, and is then
  restored. The first founders open it, without runs. Only the random search found this, in 3 of 40,000 histories.
- **If an empty disk must have a note before it syncs, two machines never recover:** the note needs a batch, which needs both.
- **A large `f` stops the fleet for good.** With five machines and `f` = 2, two deaths leave three to make four copies.

## My own wrong guesses

- My first code kept old rosters for ever. 63% of the histories failed the check of recovery, and the check for losses would have seen nothing.
- I claimed `f + 1` bad disks also beside a second running catalog. One history in 500,000 broke that: empty disks have lost their
  promises. Not counting their copies would stop a fleet of three that has one dead and one new disk, which is far likelier. So the claim was cut to one disk.
- I expected a loss from confirming under only the old roster. What fails first is the promise of two copies, after a `forget`.
- Plain random steps missed 9 of 22 flaws in 6,000 histories, even two old disks. A side branch that restarts in the worst way,
  with the least informed reporting first, found 19 in 4,000.

## The rival: a fixed panel of five

With majorities it loses writes to one old disk. It needs three copies and four reports, and then it *is* this rule, with a
roster that never changes. So the same code was checked as the panel. This is the chance that an operator is needed when so many
machines, at random, die at once (`--example availability`, exact):

| machines | dead | running: the rule | panel of 5 | of 12 | in a power cut: the rule | panel of 5 | of 12 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 2 | 0 | 0 | 0 | 0 | 0.8% | 0 |
| 50 | 3 | 0 | 0.05% | 0 | **100%** | 2.3% | 0 |
| 50 | 10 | 0 | 4.8% | 0.7% | **100%** | 26% | 0.7% |
| 50 | 25 | 0 | 50% | 63% | 100% | 83% | 63% |
| 1,000 | 50 | 0 | 0.1% | 0.001% | 0 | 2.2% | 0.001% |
| 1,000 | 333 | 0 | 21% | 18% | **100%** | 54% | 18% |

The rule stays, because only its outcome does not depend on which machines die, and only it goes on when most of a running fleet is
lost. But it is worse than I expected just past `f`, and at 1,000 machines each batch takes 52 syncs. A roster of 12 with `f` = 5 takes
7. That is only another argument to `Roster::new`, so measure both once the mirrors run. A higher `f` moves the edge too.

## What it assumes, and leaves out

- Every start of the catalog from its disks is noticed, and a running etcd is linearizable. Clones of running memory share a tag.
- Loading a copy is one swap, and a mirror's contents and report reach its disk together.
- A forgotten machine that returns is the one old disk, until it has caught up. No disk comes back from a clone.
- With two running catalogs, a read from the outbid one may be stale. It loses nothing.
- The model has one identity, and no time: the 30 s after which a silent machine leaves are only a change of roster.
