# Splitting the worker into crates

A worker is the process that runs workflows. Until this change all of its code was one crate, `worker`. This entry says
why that crate was split into eight, where the cuts were made, and what they cost.

## The problem

The crate had 13,540 lines in 18 top-level modules. Counting their `use crate::` lines gave 103 imports from one module
into another, and 25 pairs of modules that imported each other. All but three modules were in one cycle. They met in
`Node`, a struct of 24 public fields that 38 of the 106 files imported, and in one `Request` enum that named the types
of every module. So the signature of a function did not say what it could touch. The code that runs a stage could have
written to the catalog, and nothing but a reviewer would have stopped it.

## The result

Each crate depends only on crates below it in this table, and Cargo refuses a cycle. `cargo tree -p baton-node --depth 2`
shows the graph.

| crate | uses, of the others | uses the catalog directly | knows plans |
| --- | --- | --- | --- |
| `node` | all seven | passes it on | no |
| `frontend` | all six below | yes | yes |
| `coordinator` | all five below | yes | yes |
| `runtime` | `submission`, `inputs`, `cluster` | no | yes |
| `scheduler` | `cluster` | only its error type | no |
| `submission` | `inputs`, `cluster` | no | yes |
| `inputs` | `cluster` | no | no |
| `cluster` | | yes | no |

## The seams, and the options at each

**Messages.** One option was a base crate that holds every message. It needed the fewest edits, but it would depend on
plans and connectors, so `cluster` would too, and every new call would touch the lowest crate. Instead each crate defines
its own request and reply, and implements the trait `Rpc` for them. `Fleet::call` is generic over that trait, and `node`
routes a request by its first byte. A request and its reply are each about one byte longer than before. The one-way messages
that carry rows and markers have not changed.

**The runtime and Loop End.** The executor on the coordinator's machine feeds Loop End, and Loop End opens versions
through that executor. Moving Loop End into the runtime would have taken the pinning of streams and the run's status
with it. Instead the runtime defines the trait `Feedback`, with the four methods that it calls, and the coordinator
implements it.

**Calls upwards.** The runtime and the scheduler both notice runs that have lost their coordinator, and both called the
coordinator directly. Now the coordinator waits on `Executors::next_orphan`, and `node` gives the scheduler a closure.
The reconciler, which searches the catalog for such runs, moved up into the coordinator.

**Submissions.** `cluster` stores and repairs them, but a submission holds schemas and a plan's sizes. So `cluster` now
stores only bytes, and `submission` decodes and caches them.

**The scheduler is below the coordinator**, although the first sketch had it above. A coordinator renews its run's
reservation throughout, whereas the scheduler calls the coordinator in only one place.

## What it cost, and what is left

The aim was fewer lines, and that was missed: the split added about 790 lines of Rust (`git show --shortstat` on its
commit, limited to `*.rs`). About 325 of them are comments, because whatever a crate exports must be documented. About
360 are code: constructors, the five kinds of request, and the wiring that one struct used to make unnecessary.

`CoordinatorService` still has eleven fields, and the functions that begin and end an epoch take all of it. Helpers that
need only the fleet or the store take only that. `frontend` can reach every other part, because clients ask about all of
them. The runtime is handed the `Fleet`, some of whose methods read the list of members from the catalog, though the
runtime calls none of those.
