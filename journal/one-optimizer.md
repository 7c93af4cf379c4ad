# One optimizer: named rules, and a cost model over counted rows and bytes

The optimizer rewrites a workflow's graph, and then chooses where each operator runs. This entry is about making the
rewrites a list of named rules, and about three special cases that hid errors in the cost model.

**Problem.** The rewrites were a chain of calls, with no reason given for their order and no way to leave one out. A plan
with [top-k pushdown](top-k-pushdown.md) was never replanned, because one replan had made a run 2.4 times slower and nobody
knew why. A replanned run could never have top-k pushdown either. A partial group had one price in first plans and another in
[replans](planning-again.md), and replans multiplied the price of a broadcast by up to four though its rows were counted.

## Rules

`crates/optimizer/src/rules.rs` lists 17 rules, each with the reason for its place. Fourteen can be switched off with
`BATON_DISABLED_RULES`. The other three are needed for a right answer. Each rule has a snapshot of a plan.

A cluster for each switch would have cost the tests too much time. Instead one more cluster runs every case and every random
workflow, and on it each workflow goes without a half of the rules that is drawn from its own graph. Answers are compared bit
for bit, and failures by their iteration.

Top-k pushdown and range buckets both depend on sizes, and are now the same kind of rule. A node keeps its name through either,
so its counts are found again. A replan prices the present graph and the one that these rules make from the counts.

## Why the replanned run was slow

The figures are from 8 machines of 8 cores, each with 8 workers of `--threads 1 --memory 3GiB`, by
`bench/fleet NAME --claims N --workers 64`. Each is a single run unless several are given. The machines' traffic goes
through tunnels that use their cores, and the crates without kernels were built at optimization level 1. The binaries were
314a03d, and one with temporary switches between the old and the new prices, which were not kept. Equal inputs gave equal digests.

We removed the special case, kept the old prices, and ran `calibrate` on 1.6 billion claims. The optimizer again proposed to
send all top-k candidates to the coordinator. It priced that ranking at 44 ms, against 86 ms for sharding it. This time that was too
small a gain for a replan, so we forced one with `BATON_REPLAN=eagerly`. Versions 2 to 23 then took 0.45 s each, and not 0.12 s.

The price of 44 ms assumes that relays thin the candidates on their way. They do that only if each worker sends less than a
limit. Above the limit every row goes straight to the coordinator, which here meant 19.5 MB in each iteration. The model
put the run on the wrong side of that limit for two reasons.

1. **It had the wrong limit.** It took 256 KiB. The executor also keeps relayed rows within a part of the receiver's memory, which
   for this plan is some tens of KiB for each sender. Both now call `Sizing::quiet_room_bytes`.
2. **It guessed what was sent.** It expected 450,560 rows of 34 bytes, or 239 kB a worker. In fact 901,120 rows of 22 bytes were
   sent, or 305 kB a worker. That is exactly twice the rows, as if each thread had two lanes. The edges that take an operator's input
   across the network now count their rows and encoded bytes, and a replan goes by those.

Our first guess was that the rows were wider than the model thought. They were narrower, so counting only their width would have
made the bad plan look better still. The original slow run was not traced, so we know that this error gives the same bad plan, and
not that nothing else had a part in it.

| `calibrate`, 1.6 billion claims | seconds an iteration |
| --- | --- |
| before, never replanned | 0.120 |
| old prices, replanned for any gain | 0.45 |
| new prices, as usual; it keeps its plan | 0.120 |
| new prices, replanned for any gain; it keeps the pushdown and the sharded ranking | 0.133 |

The runs with new prices had the right limit and the counted widths. Using the counted number of candidates too came later,
and was not run on these machines.

The right limit exposed another error. The estimates gave millions of rows to the second copy of the join, which top-k pushdown
keeps for short partitions and which is nearly always empty. The final ranking would have been sharded for them. The rule now
marks that copy's output as empty, and `calibrate` keeps its layout.

## Why a wrong price had to stay

With a truer size for a partial group, `clearinghouse` on 64 workers had taken four times the processor time. The cost model
minimizes the time of the busiest worker. That workflow has two quite different plans, which the model prices within 7% of each
other, so any small correction changes the winner.

| `clearinghouse`, 10 million claims | seconds an iteration | busy seconds, busiest worker | all workers |
| --- | --- | --- | --- |
| sharded by its hot key, 6 stages | 0.022 to 0.024 | 1.0 to 1.1 | 7.3 to 7.7 |
| not sharded, 12 stages, with the truer size | 0.032 to 0.034 | 0.9 to 1.0 | 42 to 44 |

Each line is three runs. The model is right that the busiest worker has the same work in both. It gives no weight to the work
of the other workers, nor to waiting for one exchange after another, and the wrong size happened to make up for that.

There is now one guess, the old one of 8 bytes for each aggregate, and a replan uses the counted size where it has one. With
the right limit on relays, the truer size no longer changes this plan. It does change nine others, which we have not timed, so
we did not adopt it. A term for the total work is the real remedy. ([It was built later.](dear-plans.md))

## Broadcasts

A replan now prices a broadcast by its counted size, with no margin. A first plan keeps the margin for a guessed size:
without it 22 of the 198 plans below change, among them those of `calibrate` and `rings` on 64 workers.

## What changed elsewhere

`bench/plans OLD NEW` compares the first plans of 33 workflows at six sizes; four more read streams, and are left out. Of those
198 plans, two have another layout, both from the limit on relays: `referrals` at 10 million claims on 64 workers, and `triage` at 10
billion on 400, which we could not time. Plans with top-k pushdown gain a filter on their idle branch. Against 314a03d the script
also lists the plans with range buckets, which `explain` has since come to print differently.

| seconds, from submit to the last row | before | after |
| --- | --- | --- |
| `referrals`, 10 million claims; it now replans | 0.59, 0.62 | 0.72, 0.69 |
| `referrals`, 200 million; it now replans | 10.7 | 6.3 |
| `rings`, 10 million; it now replans | 1.14 | 1.03 |
| `rings`, `upcoding`, `clearinghouse`, 200 million; the same bytes are sent | 13.5, 10.2, 30.0 | 14.2, 11.2, 30.5 |
| `trusted`, `standing`, `routes`, 10 million; the same bytes are sent | 1.96, 1.56, 1.09 | 2.14, 1.70, 1.12 |

So the small `referrals` is a tenth of a second slower. The last two lines are 1 to 10% slower too. They are single runs, and
about half of the difference at 200 million claims arose before the first saved version. We did not separate noise from the cost of
counting.

## DataFusion's rules

None of them replaces one of ours. We judged this from what the rules of DataFusion 56 are for, and built nothing.

They rewrite the `LogicalPlan` of one query. Ours rewrite the graph of a whole workflow, across its steps, and most are about
what need not be repeated in each iteration, which DataFusion has no notion of. The graph would also have to be converted there
and back, with its state tables, rule calls and tie breakers.

| DataFusion's rule | ours | verdict |
| --- | --- | --- |
| `push_down_filter` | `push-down` | It does not know which nodes vary, so it could move a test of the state below the work that runs once. |
| `simplify_expressions` | none | It folds constants with [wrapping arithmetic](lowering-sql.md), and so loses errors that [must reach a result](../docs/workflows.md#errors). |
| `eliminate_group_by_constant`, `optimize_unions`, `single_distinct_to_groupby` | `lift-constant-keys`, `flatten-unions`, `split-distinct-aggregates` | Ours have 40 to 90 lines each, which is less than the conversion would take. The last also handles several different arguments. |
| `common_subexpr_eliminate`, `optimize_projections` | `merge-equal-nodes`, the analysis of needed columns | Ours work across steps. |
| `eliminate_cross_join`, `extract_equijoin_predicate` | in `crates/sql` | Their ideas are worth taking for join ordering, and for drawing keys out of `OR`. |

## Left

- The two rules that go by sizes decide by thresholds. The cost model chooses between their results only in a replan.
- The bytes of a join that asks for its matches are still guessed, as are those of prepared tables and of a plan's results.
- After a partial top-k no key can be hot, but a first plan still fears one. Correcting that gives `calibrate` at 10 million claims
  on 64 workers a further all-to-all exchange, for want of the same term for total work.
- The partial top-k and the sieve are not rewrites of the graph, and have no switch among the rules.
