# When an outage held

**Problem.** The fault log tells the checker when each fault was made. During an outage, the checker demands that no version is saved and that
runs pause with a reason (promise 5). Two rounds of the [independent check](independent-check.md#what-went-wrong-with-the-check-itself) reported a
breach that came from the log. Mending a partition of 16 machines takes about 0.3 s, and the log ended the outage when the mending was finished. Some
workers reached each other before then, and rightly went on.

**Why the tests missed it.** A line had one `end`, and nothing said whether that was before or after the mending. The tests on one host write it before,
so they never met the problem. On real machines partitions were logged by hand. The checker's own test had an outage without an end.

## Options

| option | verdict |
| --- | --- |
| Ignore the last half second of every outage | Rejected. It would hide a real breach in that time, and a slower mending would still give a false one. |
| Keep one `end`, and say that it comes before the mending | Rejected. An old log and a new one would look alike, and the same mistake would again pass unseen. |
| Log both moments, under different names | Chosen. |

A line now has `start` and `made` around the making of a fault, and `mending` and `end` around its mending (`tests/faults/fault_log.py`). The outage
certainly held from `made` to `mending`, and only may have in the rest. A log without `mending` is refused. The file is also a command that runs the
orders to make and mend a fault, and takes the four times itself.

## The checker is as strict as before

- Its limits are the same. The 3 s in which a commit may still land and the 10 s to notice still count from `start`.
- In the tests, the scenes and the timetable, `mending` is the very moment that was called `end`, so they are judged up to the same instant.
- There is one new allowance: an answer is not judged if it was asked for before `made`. That matters only if making an outage takes over 3 s. The
  scenes and the command note `made`. The tests in CI and the timetable do not, and are judged exactly as before.
- A run that is stuck is excused only until `mending`, however long the mending takes.

`test_checker.py` shows that a saved version, a run that is `running` and a pause without a reason are each caught 10 ms before the mending begins, and
that answers during the mending are not judged.

The two rounds were not judged again, and stand as they were reported. The log still assumes that the machines' clocks agree.
