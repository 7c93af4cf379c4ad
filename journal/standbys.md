# Standbys

**Problem.** Under a rolling restart a wide run stood still. On 50 machines `rings` saved one version in 100 s. On one host, with 8 machines of one core
that get SIGTERM in turn and are killed about a second later, `calibrate` and `rings` saved nothing in three times their calm run's length, and `logistic` 6 versions of 30.
Ending an epoch and starting the next takes 20 ms. The loop waited for rows: a stopping worker's notice was not used, so each stop was a death.

**The rule.** The loop waits for rows only when they were lost without notice.

## The design

A run has a *target*: who should work on it now, and with what shares. While that is worth going to, a *standby* does version 0 for it beside the loop, under a fence that no record has.
It copies the splits and shards that change hands from their owners, and builds what is then lacking. The versions under way are saved, and an ordinary epoch begins, which finds its rows in the caches.
So there is no new way to be wrong: a standby can only fill caches, whose keys already hold all that their rows depend on.

One pure function (`target/policy.rs`) decides for a stop, a drain, a return, new machines, uneven shares and a slow machine. It replaced both `stragglers.rs`, both `scale_out.rs`, `timings.rs`,
`balance::cheapest`, and five graces. A recovery no longer prices anything: held rows stay where they are if memory allows, and evenness is left to a standby.

| option | why not |
| --- | --- |
| Membership in `Open`, with no new epoch | It saves 20 ms. |
| The standby reads the leaver's splits again, on all workers | A share of `logistic` takes 3 s of a core to read, and about 0.6 s of its giver's to copy. On 8 machines both hold the loop up about as long. But reading leaves a returned machine empty, loads the object store, and makes every worker scan for one shard. |
| Leavers are members of the standby, without a share | Every worker of an epoch must own a shard, and a scattered table is named by its group. So a donor serves rows by their cache key from the running epoch, and a coordinator that leaves first hands the run over. |
| The standby becomes the epoch | Its fence would enter the record, and carried tables would need restoring in the middle of an epoch. |

