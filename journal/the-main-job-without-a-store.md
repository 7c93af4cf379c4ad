# The main job without a store

## The questions

One host has neither 400 workers' peers nor their network. So these take a fleet, with synthetic claims, as the store is not in question:

1. **Before choosing what to change:** a third of the load is the kernel's time. How much of that is fresh pages, and how much sockets? Where do the loops spend theirs? This takes profiles on 50 machines of 8 cores, for a few minutes.
2. **After the first changes:** do they hold on a real network, and does a day with the new rules of the queue end? That takes half as many machines.
3. **At the end:** what is each job's share of 3edf4c75's time at full size, in turns on one fleet, and how does the day go?

The method is that of [where the time goes](where-the-time-goes.md#the-method), and the limits are an independent check's: what making the rows takes, with a free join, and C on like machines for the loops, without any exchange.

## Before

Fleet M had 400 workers of one thread and 3 GiB, 10 billion claims, no AVX-512, round trips of 2 ms, and commit ac7bf6f1, which is as fast as 3edf4c75. Its hosts took 1 to 6%. [Each figure is one run](../bench/results/fifty-machines/fleet-m.jsonl).

| | took | limit | half of the machines; 90%; the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- |
| cold `calibrate`, in all | 25.3 s | 5 s | | | |
| its submission | 0.2 s | | | | |
| its load | 17.9 s | 4.6 s | 16.9; 17.5; 17.9 s | computing 36%, **kernel 33%**, sending 12%, hosts 6%, waiting 13% | No tail: all were busy. |
| its loop | 7.0 s | 0.4 s | an iteration: 404; 410; 426 ms | computing 37%, kernel 8%, sending 6%, **waiting 45%** | The mean worker is busy for 30 ms, and the busiest for 78. 17 machines took turns. |
| warm `calibrate`, at once after that | 8.5 s | 0.4 s | 701; 726; 812 ms | computing 25%, kernel 7%, sending 6%, disk 5%, **waiting 53%** | 19 ms against 74. The last ones were writing their caches, and their hosts took up to 37%. |
| an iteration of `logistic` | 296 ms | 98 ms | 276; 278; 295 ms | computing 52%, kernel 4%, sending 3%, **waiting 38%** | 165 ms against 260. 18 machines took turns. |
| an iteration of `rings`, in its first 12 | 2.38 s | 0.06 s | 4.73; 4.77; 4.88 s, with two open | computing 39%, kernel 17%, sending 7%, waiting 34% | 1.04 s against 1.85. Two machines were last in two thirds. |
| cold `calibrate` as 1,000 workers: its load | 34.2 s of 56.7 | 4.6 s | 31.7; 33.4; 34.2 s | computing 34%, kernel 30%, sending 13%, waiting 17% | No tail. It was planned again after version 3. |

Two machines were profiled by `perf`. These are shares of all cores of one:

- **The kernel's third of the load is fresh pages, and not sockets.** Zeroing pages takes 23%, though they are huge ones, and sockets 9%. The hypervisor backs a page at its first touch, and takes back what the guest frees.
  A fresh gigabyte costs about 3 core-seconds. So on such machines each byte of peak memory is time.
- **The writer of the cache's files takes 16 to 23% beside a loop,** two thirds of it for fresh pages of the page cache. Nobody had suspected it, as it has the lowest priority. It begins 30 s into a run, and between two runs.
- In the warm loop, the thread for messages takes 8% where computing takes 26%. On 1,000 workers it takes 11% against 14%.
- In `rings`, gathers take 13% and scatters 9%, of 29% for all computing. Memory that each version frees and takes again costs 5%.

**The cache's writer now drops each page that it has written.** On one host whose memory was already backed, writing 2 GB took 1.2 to 1.9 s of processor time before, and 1.2 to 1.7 s after, so only a fleet can show the gain.
`O_DIRECT` took 0.4 to 0.5 s there. It needs aligned buffers, a padded tail and a second way for file systems that refuse it, and was left. The cost is that a worker which restarts reads its cache from the device.
