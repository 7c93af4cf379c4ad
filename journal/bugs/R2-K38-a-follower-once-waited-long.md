# K38: a follower once waited 10.7 s while others could read

**State:** not reproduced. **Found by:** the scene `wide` with seed 4. **Against:** P29.

**What was tried.** The same scene and seed, on three cores of a host with a load of over 100. In 14 faults the longest wait was 3.2 s, and no promise was broken.
[Earlier tries](../checking-drains-and-upgrades.md#the-two-observations-of-the-last-check) gave 1.0 and 1.4 s. When it failed, single requests took
a median of 2.3 to 5 s, so the host is the likeliest cause.

**Cost.** None, as no code was changed.
