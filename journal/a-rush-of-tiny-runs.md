# A rush of tiny runs

**Problem.** Four cores with four workers and three members of etcd ended 57 tiny runs a second, and 36 under overload. The aim was 200, with no fall. `bench/tiny-runs` measures it.

## The limit

200 a second leaves a run 20 ms of a core. This is where its 66 ms went at e6de902e, with 32 clients, by each process's clock and `perf`.

| | ms | what for |
| --- | --- | --- |
| etcd, three members | 25 | 9 reads and 7 transactions, each confirmed by a second member. They write about 20 entries, which are 120 keys on all members. |
| the workers' threads for tasks | 26 | The same calls, the mirrors, a dozen fsynced files, and messages. A quarter is in the kernel, and no function has 5% of it. |
| their compute threads | 10 | Mostly compiling and planning, on each of two workers and again when that was forgotten. The rows take under 0.1 ms. |
| the sandbox | 5 | The dry run. |

So even a free catalog would leave about 30 ms. **200 needs all of these:** one compilation for all values of a parameter, a run that is created, admitted and claimed in one write, and records that are not written twice, on the stage and off it.
None of those was built, and **the aim is missed.**

## Why it fell

With 512 clients a run cost 101 ms. Every waiting run asked the catalog each second, and every running one renewed its lease. The scheduler went through its whole queue for each piece of news, and then woke every applicant.
Each change of any record woke every follower. And a worker remembered eight plans, so it made each several times.

| change | |
| --- | --- |
| **Calls share requests** (`catalog/etcd/groups.rs`) | With two under way, further reads of single keys wait and go as one. So do transactions on different keys, as nested ones with an outcome each. A quiet worker's calls go alone, as before. |
| Passes share news | After a pass through the queue the scheduler rests eight times as long, and wakes only those whom it has admitted. In a rush it foresees no placements. |
| Fewer calls | The size of a catalog with plenty of room is asked once a second. Archiving a run's figures takes two calls in place of four. |
| Plans that were used in the last 2 s stay, up to 64. | |

| clients | runs a second at e6de902e | at 8f8b8996 | etcd's ms a run | the workers' |
| --- | --- | --- | --- | --- |
| 32 | 72, 69 | 85, 85 | 20 to 18 | 30 to 22 |
| 512 | 52, 51 | 86, 86 | 30 to 16 | 41 to 24 |

These are two turns each on four cores of a busy host, at a better moment than the count above. The later commit has other changes too.

Joining transactions by *and*, and repeating them singly after a refusal, would have needed no nesting. But a record's first try fails whenever it has just left the stage, so nearly every group would have been refused.
**A trap:** etcd holds no nested write to its quota, so a group would have gone on filling a full etcd. Each group therefore also writes one plain key.

**Wrong guess.** We took the number of requests for etcd's cost. Sharing them gained next to nothing below the knee: the cost is in the keys.

## Memory for ended runs

An idle worker grew by 6 KiB for each run that had ended. It kept two copies of the record, and a tree for the run's two or three files. The records cannot be dropped, as workers answer for them while the catalog is away.
They are now packed, and the files are a list. Over 5,000 runs that leaves **2.2 KiB**, where the aim was 1.5. We have not found where the rest is.
