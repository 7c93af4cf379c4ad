# Small runs beside giants

**Problem.** In [the day on 400 workers](a-day-on-a-fleet.md), the slowest 1% of small and medium runs took 65 times their time alone, while workers were a third busy.
Small runs had up to ten epochs, medium ones queued for minutes, and clients sent 900,000 questions about roles.

On eight machines, a small run took 1.1 to 1.4 times as long beside a giant's loop, so preemption of the threads works. While a giant loaded, it took 4 to 5 times as long.
Most of that was in its own loop: 3.3 s for 0.7 s. That loop is some hundreds of small messages in a row, and a round trip had grown from 1.3 ms to 10 or 20.

## One machine for a brief run

| option | verdict |
| --- | --- |
| Give its messages priority | Baton's own sends have that. The queues are in the network, and hold the store's bytes. |
| Keep some machines free of giants | Not built. A giant alone would lose up to an eighth, and each death moves the free machines. |
| Narrower runs everywhere | Not built. A small cluster would leave workers idle. |
| **Keep it off the network** | 5 million claims [are as fast on 7 workers as on 14](admission.md#width). A death then hits it a third as often, too. |

A run is brief if it is guessed to take under 3 s. It gives up at most half of its width, and only in a fleet of 16 workers on four machines, or more. Its copies still go to other machines.
**The price:** if the guess is far too low, it takes up to twice as long. And no worker of its own survives its machine. A follower's worker then takes it over at once; without a follower, the
scheduler does after 3 s. If the machine is only cut off from other workers, it takes 6 s to give the run up. The story `brief_runs` has each of these faults.

## The other changes

| what was wrong | how we knew | change | what it gains alone |
| --- | --- | --- | --- |
| The scheduler read the members no more often than any worker: up to 40 s apart, among 400. It chose machines that drained, and passed over those that were back. | Read in the code. | It watches the list. It also passes over machines that stop or keep failing. | Not timed. |
| A brief run had 7 s before a drain ended its epoch, and an overload made it miss that. | The fleet's logs. | It gets 25 s, as a giant does. | Not timed. |
| Room that was kept for a waiting giant was denied to medium runs, and the giant then waited for those that had begun. | By arithmetic: with 160 workers away, that left room for two on a worker. | Small runs that end within a turn have an account of their own. It replaces two exceptions for small runs. | In the unit test, seven begin beside a giant while another waits, and that one then begins at once. |
| A worker took a run to be no shorter than its recent use, times its width. So on 400 workers, giants with under 800 s of work left took turns. | Read in the code. That it made the fleet's four giants crawl is a guess. | Recent use counts for 20 s at most. | In the unit test, the first of four gets 85%. |
| A slow answer made a client ask all 400 workers for their roles, for each request anew. | The audit log. | It asks 12, or 60 once in 10 s. One that gives no role is replaced by another. | Three failing requests ask under 100 times, by a test. The Python client runs the same code. |
| A giant that loaded pushed small runs' tables out of the cache. | Repeated small runs read 20 to 42 MB from the store, at the median. Restarts and placement have a part in that. | The latest small runs' tables are dropped last, up to a fifth of the cache. | Not timed. |
| A machine that was stopping refused its runs, which were then spread over two. | 44 of the 46 small runs that their own applicants coordinated began once the restarts or a death had. | The offer goes to the next machine. | Not timed. |
| Noise in the machines' speeds outweighed a warm cache, so one small job visited eight machines. | A row from S3 takes 700 to 1,000 ns to prepare, and was guessed at 150. | The guess is six times as high for a bucket. | Not timed. |
| Giants that waited for a twin's tables lost their place to a later one. They then found no room beside the twin, and its tables went unused. | The fleet's log, and a unit test. | They keep their place. | Not timed. |

The last four came after the day that was played with the others, in which small runs took 1.2 times their time alone at the median and 4.5 at the 99th percentile, and medium ones 1.9 and 5.8.
That day also had [other changes](a-day-on-a-fleet.md), a slower upgrade, and another fleet's times alone. Giants still wait in the order of their coming, as the guess cannot tell a short one from a long one.

The two accounts can promise more than a worker has, for as long as small runs last. A giant then spills.

## The 235 mixed runs

Four new seeds, once each, on 16 cores of an idle machine, as in [one-queue.md](one-queue.md#on-real-processes). Ten workers are too few for most of the changes above, so this only looks for harm.
The second column also has other changes of that day. All digests matched.

| seed | 43077cf6: the worst 99th percentile; with the kill; all have ended after | with these changes |
| --- | --- | --- |
| 11 | 3.4; 3.2; 76 s | 3.1; 3.9; 70 s |
| 12 | 2.9; 3.1; 72 s | 2.8; 4.4; 67 s |
| 13 | | 2.3; 2.4; 74 s |
| 14 | | 2.3; 2.2; 79 s |

With the kill both seeds are worse. Each time it was the second of three long runs that came within 6 s, so the third has probably passed it. We do not know why.
The figure mostly tells how close together a seed's five long runs come: each needs 6 s of the whole fleet. The seed that once gave 4.7 was not played again.
