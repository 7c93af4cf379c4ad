# A wide iteration: narrow ways, and the oldest version first

**Problem.** On 400 one-thread workers and 10 billion claims, threads were idle for 72% of calibrate's loop. A version took 0.86 s,
of which a worker computed for 0.05 s. Six exchanges in a row took about 90 ms each, also the two without rows, on a network with round
trips of 2 ms. Only five versions may be unfinished, so that delay set the pace.

**The floor.** An exchange is two or three hops, so 3 ms. The longest chain of a version has ten, so 30 ms beside 50 ms of work.
With five versions under way that is hidden, and an iteration should take its 50 ms.

## The question for a fleet

One host can count messages and processor time. It cannot show how long an exchange waits for the slowest of hundreds of busy cores,
because its workers share a few, and its kernel cannot delay packets. So: with a core for each worker and 25 million claims on each, how much
of the idle time does each change below remove, from how many rows on does ranking first pay, and is one worker for each machine better than eight?
25 machines of 8 cores answer that. Only the comparison of 100, 200 and 400 workers needs 50.
