# K46: 200 workers twice took over a minute to start, and etcd once kept losing its quorum

**State:** not reproduced. **Found by:** [measurements of the catalog](../a-catalog-over-the-years.md).

**What was tried.** `bench/upkeep.py start --workers 200`, three times, with the workers on one core and etcd on two, on a host with a load of about 200.
A run had finished after 25, 30 and 39 s. Both slow starts were from before the members were read by revision.
No lasting loss of quorum showed in those turns. The one that was seen came on a host whose disk had stalled at other times; these had their folders in memory.

**Cost.** None, as no code was changed.
