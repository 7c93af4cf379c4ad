# Who says what a folder holds

**Problem.** [A stream believed an old store while most machines were down](bugs/N-inputs-an-old-store-while-most-are-down.md). To let a
stream go on with two machines, those that were down were counted for the store that most had shared at submission. Each history that broke
this had added a mechanism: a store's identity by its folder's inode, a stamp for an empty batch, a trust that could be lost, a field in the
record for that loss, and a second vote to find out whether most had left. None could be complete. Machines that go down, and machines that
move and then go down, look the same to the rest.

| option | wrong batch | progress | verdict |
| --- | --- | --- | --- |
| Keep the trust, and let it expire | still, within that time | two machines, for a while | a timer would decide an answer |
| One machine lists, and is believed | whenever its mount lags | always | right only for S3 and for tables with a log |
| Most machines confirm names and sizes | if a stale copy has the same sizes | a majority | weaker than before |
| **Most machines confirm, and copies are compared by content** | only if most machines are wrong | a majority | chosen |

**The rule.** One worker lists. For a plain folder, a view needs more than half of the reference machines. One that is down, sees nothing or cannot
look stays in the total. An operator who wants streams to outlast half of the fleet names a few machines, which also spares the others every listing.

Inodes and times remain for one purpose: a machine whose listing has the lister's own confirms without opening a file. Any other reads its copy.
They no longer change how many machines it takes.

**A wait is a pause.** An undecided vote used to end the epoch as a failed read, so the run went from coordinator to coordinator and said
`retrying`. To wait inside the epoch is simpler, but a coordinator on the small side of a partition would then hold the run while the other side has a
majority. So after 2 s the run pauses on a condition, which every worker checks, and the first that hears a majority takes it over.

**What stayed.** Two machines may still take a stream's submission if the others are down or lack its first batch, and the run then waits for the
vote before it reads. To refuse would have been six lines shorter, but a scheduled submission would fail where it now waits. A replay still needs no majority,
as the saved digest already says which batch is right.

**Cost.** A stream over a plain folder stops while half of its reference machines are down. That is the exception to P24. Four tests and the
simulator's operator demanded progress there, and now demand the wait and then the progress.

## Many files

Confirming is one `stat` for each file on each of most machines. With 100,000 files and 64 machines [that misses its aim by far](measurements.md#lakes-forks-and-sweeps): 205 times
the processor time of 10 files, where fc3fce1 had 258 and the aim is 25. The aim leaves 5 s for all machines together, and 33 of them make 3.3 million calls. A profile on 16 machines is flat, with
half of its samples on the threads that list and open. Comparing only the folders' own times would spare those calls, but a copy of a disk has those too, with stale files in it.
So the ways out are a table with a log, or a few named reference machines.

Since that figure, the wait for a machine grows with the number of files. A listing that took 2 s had made all other machines list too. On 16 machines that share 4 crowded cores, 9 now list
where all did. Together with one system call a file in place of several, a second run took 10 s of processor time where it had taken 24 to 27.

On 64 machines and three cores, two turns then took 17 s against 0.11 and 0.13 s, which is 132 and 152 times. Each of 32 voters took 0.35 s, over half of it in the kernel, and the lister 1.5 s.
So the system calls alone are twice the aim. Two ways round them were rejected. If each voter looked at only a share of the files, a few stale machines could decide a file.
To believe machines that share a kernel would help only a benchmark.

A later profile gave the worker that takes the submission 2.3 s, for listing, footers and the manifest, and no function over 8% of all samples. So even free votes would only just meet the aim.

## Small batches

A batch of 100 rows took as long with three versions in flight as with one, and the profile was flat. The bound was the catalog: a batch's digest is in the run's record before its version opens, and
no more than 24 were pinned ahead for each write. With 96, a batch took 0.37 ms (0.35 to 0.43) in place of 0.71 (0.60 to 0.88), and with one in flight 0.40 in place of 0.70.
Those are nine runs each of `bench/lake.py FOLDER 0 batch`, in turns, on 32 idle cores. **That change, of `MOST_LEAD` in `coordinator/src/streams.rs`, is the next to make.** It has passed the simulator and the tests of inputs, but not yet the whole gate.
