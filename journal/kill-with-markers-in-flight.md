# Failure C: a kill with 200 markers in flight

Markers are the control messages that open and close each iteration in every channel between workers, so hundreds of
them are on their way at any time. This entry says what happens to them when a worker is killed, and how that is tested.
An epoch is one attempt at a run; a failure ends it, and the next starts from the last checkpoint. It is the third of
three failure scenarios, A to C, that the first design had to survive.

**Problem.** A worker dies while markers of many versions are on their way, and a checkpoint is half made. A version
might then be saved twice or never, or a carried update be applied twice.

**Options.** Weighed, not built: log the markers in flight and replay them, or have the survivors agree on how far each
channel got. We do neither. The epoch ends, its messages are no longer heard, and the next starts from the record. So
the number of markers cannot matter, and the price is the unsaved versions, which are computed again.

**How it is brought about.** `tests/cases/traced/wide.yaml` has 16 iterations in flight and a carried table, on eight workers.
One worker is frozen first, so a marker that the trace shows as sent to it after that is certainly in flight. Then it is
killed, or the coordinator is. The checkpoint of version 21 is held in one phase meanwhile:

| phase | held by |
| --- | --- |
| open: not begun | the frozen worker |
| writing: not on two disks | stalling every fsync |
| durable: not committed | freezing etcd |
| committed | nothing |

Each run checks that no two commits overlap, that a follower gets versions 1 to 60 once each, and that the output is the
oracle's.

`bench/failures kill`, at 85f1098, three runs each, on a busy 32-core host (load average about 120). All 24 were right,
and each counted 336 markers in flight. Seconds from the kill until a version after 21 is saved, as median (range):

| phase | another worker is killed | the coordinator is killed |
| --- | --- | --- |
| open | 0.17 (0.14 to 0.21) | 0.17 (0.16 to 0.17) |
| writing | 0.13 (0.12 to 0.13) | 0.13 (0.12 to 0.14) |
| durable | 0.17 (0.10 to 0.18) | 0.17 (0.16 to 0.18) |
| committed | 0.09 (0.06 to 0.13) | 0.06 (0.06 to 0.07) |

The data is small, so these are the cost of noticing and of a new epoch, and not of loading the tables. A kill is noticed at
once, as its sockets close; silence takes longer ([who-coordinates-a-run.md](who-coordinates-a-run.md)). The moments between these
four phases are left to the simulator, which aims faults at a write, an fsync, a proposal, a commit and a claim.

**Test.** `test_c_a_kill_with_200_markers_in_flight_saves_each_version_once`.
