# Pacing S3

**Problem.** A worker fetches ahead at three levels, and one with a single thread can have a few dozen requests under way. On 400 workers that is over ten thousand at once.
A store that refused them got retries, and after seven of those the epoch ended and began again at full force.

| option | verdict |
| --- | --- |
| Tokens from the coordinator or the catalog | Exact, but a round trip for each request, and runs would have to agree. |
| A rate of requests | No default suits both Amazon and one server, and it does not slow down with the store. |
| Only a congestion window | It needs refusals. A small server just queues requests until it runs out of memory. |
| **Equal shares of a window of bytes, and a congestion window within each** | Chosen. It needs only the number of workers. |

A window paces itself: when the store slows down, so do the requests. The default of 2 GiB gives each of 400 workers 5 MiB, which at 50 ms allows about what one thread decodes.
A worker may always have one request, and an idle worker's share goes unused. Listings and `HEAD`s are outside the window; one worker makes those, 128 at a time.

TCP halves its window at a loss. Stores also answer 503 at random, and at 5% that would leave a window of a few requests. So a refusal takes one request away, and 16 answers give it back.
`test_s3.py` has a store that serves three requests at once. [On a fleet](a-day-on-a-fleet.md), small readers had to be let past large ones.

## Short runs beside a large read

Beside a giant's loop a small run took 1.1 to 1.4 times as long as alone, but 5 to 8 times while that giant loaded. A connection between two machines then took
15 to 20 ms to open, in place of 1.3, and a small run makes hundreds of hops in a row. These are single trials on eight machines of 8 cores, which also had the store.
The small run takes 1.1 s alone, and the giant reads 1.6 billion claims.

| | small runs while it loads | the giant |
| --- | --- | --- |
| 32 MiB on request from each worker | 9.1 s | 21.3 s |
| 5 MiB, as on 400 workers | 4.9, 7.0 s | 21.9 s |
| 32 MiB, and the threads that fetch have a low priority | 6.1, 5.6 s; 7.3 s | 24.7 s; 19.6 s |
| so has the store | 4.5, 7.2 s | 25.5 s |
| that, without huge pages | 5.4, 6.9 s | 23.7 s |
| those priorities, and **one request at a time** | 2.0 to 2.6 s | 23.2 s |

We first blamed the kernel's scheduler, as threads waited two to four times as long as they ran. But priorities left the round trip as it was, and the narrow window cut it to 3 ms.

One request at a time would starve a reader of a distant store. So a bulk reader gets the store's least delay times what its threads can decode, and at least a request for each thread.
It is held to that only for a minute after two runs have met on its worker, so that a run that is alone pays nothing.
A window that follows the measured delay, as LEDBAT's does, would take a store's usual spread for congestion.

On 400 workers the round trip was still about 10 ms during a giant's load, and the machines were saturated. So a reader of over 128 MiB now also rests, for up to 0.1 s a request,
while answers take over four times the least delay. Neither rule has been timed by itself. The rest [was later bounded](giants-under-churn.md#the-changes).
