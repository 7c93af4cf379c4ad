# Control messages with names

**Problem.** Messages were postcard, which goes by position, so none could gain a field. What had to be added was smuggled in. A worker said that it had made another
plan in words inside `RetryableFailure::Local`, which the coordinator searched for. A page had a module, `page_form.rs`, that only blanked what older clients could not read.

**Options.** Only the last was built and measured.

| option | |
| --- | --- |
| A new variant for each change, behind a feature level | What we did. Each change leaves a gate and two forms. |
| Protocol Buffers | A second definition of each type, and conversions between them. |
| JSON | States and files are bytes, which would be copied and grow. |
| MessagePack with names, for everything | Frames and credit are many and small, and never change. |
| **The same, but frames of rows stay positional** | Stored values have this form already, so there is one rule and no new library. A large field is still sent without a copy. |

An epoch's message begins with a byte that says which form it has (`Body::is_control`). Calls, replies and pages always have names.

**Cost.** Each worker gets an `Open` for each version, and answers with a `Checkpoint`. The instructions are for writing one and reading it back, by callgrind:
the difference between 11,000 and 1,000 repeats. The generic code was fully optimized, and Baton's own crates at level 1.

| message | bytes, by position | with names | instructions, by position | with names |
| --- | --- | --- | --- | --- |
| `Open`, with a state of 2,000 bytes and nothing to read | 2,026 | 2,145 | 4,100 | 12,800 |
| `Checkpoint`, without carried rows | 16 | 74 | 1,400 | 5,200 |

So names triple the cost of coding. For the two that is 177 bytes and 12,500 instructions more, or some microseconds, where an iteration on 10,000 claims takes 1.64 ms.
That is an estimate: whole iterations were not timed for this change alone, and the offers of sinks and the mirrors' batches were not counted.

**Testing a rolling upgrade.** There is no next release, and a second build would cost each run of the gate minutes. So a worker can pose as one
(`BATON_POSE_AS_NEXT_RELEASE`): it has a level more, and each `Open` and each batch to a mirror has a field that no one reads. No real second build has been tried.

**Two machines.** If the releases plan a run differently, the coordinator leaves the other's workers out. The first machine to be upgraded could so be left alone with
a run. It now hands the run over if the other side has more machines. With one machine on each side, the run has one.

**A wrong guess.** The tests first gave the upgraded workers `BATON_DISABLED_RULES=all`, so that they would plan differently. But the coordinator sends its own rules with the run,
so all made the same plan, and the upgrade under load passed without testing that. The pose `other-plans` changes the plan's digest, and the test asserts that an epoch has ended over it.

**Left.** Some variants are still tuples, which cannot grow, though the structs in them can. Those of calls and markers got names with [the codes of reasons](coded-reasons.md).
