# How a version reaches an operator

Baton runs a workflow's loop on many workers at once. Each iteration has its own version of the loop's state, which is
announced by an `Open` marker that travels ahead of the iteration's rows in every channel, and a `Close` marker that
follows them. This entry is about how a worker makes sure that an operator applies that version, and no other, to those
rows.

**Problem.** Three iterations run at once, and no row may meet two versions of the state. Texera's loop bugs are all of
this kind: state delivered twice, dropped, or overwritten by other state.

**Options.** These were weighed and not measured; they differ in what can go wrong, not in speed.

1. A long-lived task for each stage, with a "current state" that each `Open` replaces. It is the textbook form. But
   taking rows of version 38 while 37 is still open needs a second current state, and one wrong index is a wrong answer.
2. A version number on every batch, and a map from numbers to states. Nothing then keeps a batch and its number together
   but care.
3. A task for each version on each worker, which owns that version's state and starts a slot in every stage. What is
   long-lived is the compiled stage, its channels and its prepared tables.

**Chosen: 3.** The state is not stored anywhere that another version's code could name, so the mix-up does not type.
A slot is a future and a few small structs. The digest in each `Open` then guards only against the network and
ourselves, and costs 16 bytes a channel.

**Details that matter.**

- `Open` leaves with a channel's first rows or with its `Close`, and `Checkpoint` in the same message as `Close`. A quiet
  channel costs one message an iteration, not three, and no credit message at all.
- An edge sends one version at a time. A lane of a later version keeps its one step of output and waits. That is the
  whole of the ordering logic; see `runtime/executor/outlet.rs`.
- The work before the loop is version 0, with the same markers. It needed no code of its own for shuffles, errors or
  recovery, and the first iteration starts on each worker as soon as that worker's tables are there.
- An error is reported with its version, and earlier versions go on. The earliest failure decides, whichever is reported
  first. If two queries fail in the same iteration, either may be named.

**A wrong guess.** We meant to wait on `tokio::sync::watch` everywhere. It wakes its waiters in a random order, which a
seeded simulation cannot replay, so `shared.rs` is forty lines of our own.
