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
