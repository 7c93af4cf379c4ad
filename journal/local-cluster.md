# Starting and stopping a cluster on one host

On one host, `baton run` and `baton up` start a catalog and several workers as separate processes. This entry is about
starting and stopping those quickly, and about never leaving one behind.

`baton run` without `--cluster` starts a catalog and workers, and stops them again. For a run of about a second, that is
a real share of the wait. `baton up` has the opposite problem: its nodes must be found again, much later.

All figures are from a shared 32-core machine at a load average of 180 to 260, so only the large differences mean much.

## Start: nobody polls

The obvious launcher starts the catalog, polls until it listens, starts the workers, and polls again. We did not build
it. The parent binds every socket itself and each child inherits one, so all start at once, and a connection that comes
early waits in the backlog. `GET /ready` answers when the worker has joined. The parent keeps the sockets, so a node that
it restarts has the same address. It does restart them: with two workers, one death would else pause the run for good.

## End: the cost was not where I looked

I expected the time to go in the kernel's freeing of the workers' memory. `strace -ttt` on the parent, for calibrate at
10 million claims, showed 55 to 65 ms from the kills to the last `wait4`, and then 570 to 650 ms of `unlinkat`: several
hundred checkpoint files, at a median of 1 ms each. The file system is mounted with `discard`, and the time is waiting, not
work: 200 fsynced files of 200 kB took 552 ms to remove on one thread, 125 ms on 4 and 64 ms on 16.

| option | outcome |
| --- | --- |
| remove the files on 24 threads, while the nodes die | kept (40dc50a) |
| keep the folders in `/dev/shm` | no: a saved version is meant to be on disk, and the timing would flatter us |
| leave the removal to a detached process | no: that is a stray process |

For `baton run examples/calibrate.yaml --workers 4 --json` at 1 million claims, the whole command's time less its own
`seconds` (submission to last file) went from a median of 204 ms to 74 ms; the minimum from 66 to 49. Seven runs each, in turns.

## No stray processes

Each child's standard input is a pipe that the parent never writes to. At its end the child removes the temporary folder
and exits, which covers SIGKILL of the parent. `PR_SET_PDEATHSIG` would be shorter, but with SIGKILL it leaves the folder.
A frozen child reads nothing; but each is a process group of its own, and the kernel sends SIGHUP to an orphaned group
that has a stopped member. `tests/test_launcher.py` tries four signals with a frozen worker.

## `up`: ports and pids that stay true

- A port from the kernel's ephemeral range can go to any outgoing connection while its node is down. So ports come from
  below that range, and a link in the temporary folder claims each one against other clusters.
- A pid counts only together with the boot and the tick at which it started. A zombie is dead only when its last thread
  is, and a process with SIGKILL pending is waited for: `kill -9` followed at once by `up` must restart it.

`baton up --workers 1000 --etcd 3` was ready in 6.7 s, and `down` took 1.7 s (one run). Two workers that I sampled
held 33 and 34 MiB, of which 17 and 19 were their own and the rest the shared binary.

Not measured: the start on an idle machine, and which number of workers is the best default.
