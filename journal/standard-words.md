# Standard words, and layers in `columns`

This entry is about two changes that were made only for readers of the code. Neither was meant to change an answer or a time.

## The vocabulary

**Problem.** At 05b55ff the glossary had 46 words, most of them coined here for things that the field already has a name
for. An engineer who searched the Rust for "coordinator", "heartbeat" or "backpressure" found nothing.

| before | now |
| --- | --- |
| lead, crew, team, share | coordinator, worker group, placement, executor |
| usher, desk, seat, lap | scheduler, admission queue, reservation, speed probe |
| setback, trouble, mistake | retryable failure, retry status, diagnostic |
| tenure, patience, rift | lease, timeout or failure detector, partial partition |
| stash, shelf, keeper, courier | spill buffer, local store, replica, sink writer |
| gauge, census | row counter, runtime statistics |
| shortlist, contender, bar, pile, band | partial top-k, top-k candidate, threshold, radix partitions, range bucket |
| door, patrol, upkeep, chronicle | dispatch, reconciler, repair, event log |

Commit messages before fad8ed1 use the words on the left. The journal has been changed to those on the right.

**Options.** Renaming by hand, a crate at a time, gives the best sentences, but every other change under way conflicts with
it for as long as it takes. So a script did the bulk in one commit (fad8ed1), with a scope for each word, because `lead` is
also a window function and `tenure` a column of the claims. Each crate's prose was then mended by hand.

**What went wrong.** The compiler finds a wrong rename in code, and nothing finds one in prose. The script made an insurer's
desk into an admission queue, renamed a table inside a quoted query, and turned the verb "lead" into "coordinator". It also
left a dangling reference in the OpenAPI file, which a test caught. More slips of the first kind may remain.

**Left.** Some coined names are still in the code, among them `Parcel`, `Tally`, `canvass`, `Outlook`, `revision`,
`handover`, `gate`, and the scheduler's `lean`, `express` and `brief`. The API has a field `orders`.

## The circle in `columns`

**Problem.** 22 files of `columns` imported each other in a circle, so none could be read or changed by itself.

Most of the circle was things in the wrong place: the list of functions was in the interpreter though the kernels need it,
and the hash of one value shared a file with the hash of whole rows. Moving those was enough. One cycle was real. An
expression can apply a rule set, and a rule set is made of expressions.

| option | verdict |
| --- | --- |
| Put the interpreter and the rule sets in one module | Honest about the recursion, but the sieve and the caches would have come along. |
| Make the interpreter generic over its context | No indirect call, but it would be compiled once more for every context. |
| **Two small traits, which the interpreter defines and the rule sets implement** | Chosen. It costs an indirect call for each use of a rule set in a batch. |

Only the last was built. The price is one downcast, by which the rule cache keeps the sieve's findings without knowing
their type. The compiler does not check layers inside a crate, so a test reads the table in `lib.rs` and does. Inside
`eval/` and `column/`, files still refer to each other both ways.

## Whether the restructuring changed the speed

We timed fad8ed1 against 26e5fda, between which `worker` was split, `columns` was untied, and the traits and the optimizer's
rules were made. Some fixes landed between them too. These are whole `baton run --workers 4` commands on 16 cores and
10 million claims, in three turns; `bench/cold-start` makes such a comparison. All digests were equal. A turn of all nine
examples took 13.0, 12.0 and 12.1 s before, and 11.7, 12.5 and 12.2 s after. `calibrate` alone, as the median of five runs
in each turn, took 0.69, 0.65 and 0.65 s before, and 0.65, 0.75 and 0.77 s after. So the total is within the noise, but
`calibrate` was slower in two turns of three, and we have not found out whether that is real.
