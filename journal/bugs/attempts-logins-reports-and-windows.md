# What an independent check tried against logins, reports, a new scheduler's wait and the store's window

No row was lost or doubled.

| what was assumed | cases | outcome |
| --- | --- | --- |
| a run that the report lacks has nothing delivered | 1 | [Not beyond 16,000 runs](N-delivery-the-oldest-of-16000-runs-showed-nothing-delivered.md). |
| the runs can always be listed | 2 | [Not if that takes over 5 s](N-catalog-all-runs-must-be-listed-within-five-seconds.md); since fixed. |
| 5 s for each host leave time for a client's question | 3 | [Not behind four hung hosts](N-delivery-hung-hosts-were-waited-for-in-turn.md). |
| a scheduler waits for no run that will not call | 6 | It held beside a run that was going, paused, cancelled or deleted: a new run took at most 0.3 s. |

**Only read.** A progress table without its key is refused before any row is sent. A file that waits for the store's window holds nothing that another needs, so
the window cannot deadlock. A scheduler whose listing fails admits as it did before it had to list.

**Two changed tests.**

- The restraint's unit test is as strict as the one that it replaced. It catches six of seven planted faults. The seventh is in `holds`, which the old one did not call
  either. It asks for one other behaviour, on purpose: a term in which nothing was cut short no longer resets the count.
- The story `frozen_voter` is as strict as before. Its wait comes before the freeze, and its times, seeds and count are the same. With the fix in `pin_batch`
  taken out, its test fails. It no longer freezes a worker between two epochs, which it did only by chance.
