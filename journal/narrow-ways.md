# A wide iteration: narrow ways, and the oldest version first

**Problem.** On 400 one-thread workers and 10 billion claims, threads were idle for 72% of calibrate's loop. A version took 0.86 s,
of which a worker computed for 0.05 s. Six exchanges in a row took about 90 ms each, also the two without rows, on a network with round
trips of 2 ms. Only five versions may be unfinished, so that delay set the pace.

**The floor.** An exchange is two or three hops, so 3 ms. The longest chain of a version has ten, so 30 ms beside 50 ms of work.
With five versions under way that is hidden, and an iteration should take its 50 ms.

## What changed

- **Narrow ways.** An all-to-all edge cost each of 400 workers 40 messages a version, with rows or without. Each `Open` now says how many of the grid's
  columns relay each edge, by what that has lately carried. One column costs a worker three messages, and a third hop. Relays also join small batches.
  Giving such stages to few workers was the other way, but it needs a new plan when the rows change.
- **The oldest version first.** Of hundreds of workers, one has always just begun a long step of a newer version. A lane now ends its step when an older one needs the thread.
- **More unfinished versions.** A grid may have eight beyond `in_flight`, as a mesh may, where it had two. The next state does not wait for the sinks' chain of exchanges.
- **Prices.** In a grid the top rows are ranked first from five rows a candidate on. With 16 million claims a worker, 320 workers had joined every flagged claim.

We also priced an exchange's wait, at 15 ms. The search then ended in plans that ask for single rows and were no shorter, so that was taken out.

**None of these gains is measured.** The tests show only that the answers are the same.

## The question for a fleet

One host can count messages and processor time. It cannot show how long an exchange waits for the slowest of hundreds of busy cores,
because its workers share a few, and its kernel cannot delay packets. So: with a core for each worker and 25 million claims on each, how much
of the idle time does each change below remove, from how many rows on does ranking first pay, and is one worker for each machine better than eight?
25 machines of 8 cores answer that. Only the comparison of 100, 200 and 400 workers needs 50. [A fleet has since run](a-day-on-a-fleet.md) all changes together, but none alone.
