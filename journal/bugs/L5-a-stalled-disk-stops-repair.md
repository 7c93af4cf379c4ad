# L5: One stalled disk stopped repair on healthy workers

**State:** fixed. **Against:** P19.

**How it showed.** While one worker's fsyncs hung, three other machines were emptied 40 s apart. No copy was made again,
and a run was lost.

**Cause.** Repair went through the runs one at a time, and waited 20 s for the stalled worker for each group of files.
It also searched for a run's head with no time limit, which a stalled disk could hold for ever.

**Fix.** Repair waits 2 s for a member, and passes over it until that call is answered. It works on eight runs at a
time, and gives up the search for a head after 10 s. See [the design](../evidence-of-copies.md).

**Test.** The story `bad_disk`.

**Cost.** Repair may hold eight files in memory, where it held one. A file that is on one machine gets a further copy
sooner if a replica is slow.
