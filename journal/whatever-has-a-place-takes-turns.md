# Whatever has a place takes turns

**Problem.** An independent check kept runs queued on an idle fleet in five ways ([A1 to A5](bugs/README.md)). And on 400 workers `logistic` went back to the queue at version 40 of 80, for 130 s. Then it ran beside `rings`, both spilled, and neither saved again.
These are steps C1 to C3 of [the design](work-belongs-to-the-run.md#c-the-queue). [Narrowing and the threads](a-share-that-is-saved-up.md) have their own entry. A1 is still open, as the limit on wide runs had to come back.

## A demand is resolved once

Work was divided by wished-for workers, placed workers or threads, depending on the caller. Now only a `Capacity` turns work into time, and only real workers make one. `Demand::on` gives the width, the time, and whether the run is brief.
The design had the scheduler keep that for each run. It is worked out where it is needed instead, as the work changes each second and the fleet at any time.

## What a run waits for is a value

A coordinator works out one `Wait` (`coordinator/yielding.rs`), tells the scheduler, and yields by it. A run that waits for anything but the processor keeps no worker busy when others are placed.

| it waits for | it must yield | and then |
| --- | --- | --- |
| the processor | a turn after it was prepared; three, if it has less than a turn's work left | goes back to the queue, at a saved version; a replay at its newest checkpoint |
| a batch, or its client | after one turn | stays away until that has come |
| the store, or a file that it has lost | after one turn, even if it never was prepared | goes back to the queue |
| a query that computes | after 30 s, and only once | begins again, and no longer counts as brief |
| a query's reader | after 30 s | only gives back its reservation; its rows spill |

- **A turn** is 30 s, or four times the run's preparation: the longer of what that took and what was guessed, since tables that it found in the caches will be gone. A brief run waits only for the 30 s.
  Before, the four times were not multiplied for a run that was nearly done. By the log `logistic` had 90 s. With about 20 s of preparation it would now have 240, and needed about 180.
- **The store** counts only while a worker reports a late read, and no split has been asked for and no version saved for 3 s. A giant that loads slowly must not yield, or two would undo each other's loads for ever.
- **All that have been idle for a whole turn yield at once,** and before any run that works. One at a time, and after 90 s each as they seemed nearly done, dozens of [driven loops without a client](the-closing-check.md#a-real-loss-of-power) held the queue up. That cause is from reading the code.
- **A run that has had a turn no longer goes first as brief.** If its guess was too low, it passed the run that it had just made way for.
- **A reason no longer names a loss** once an epoch has ended on purpose since. On the fleet it had named one for minutes.
- **A waiting run's reason** ends with what the largest run on its workers is doing. A status goes to all who may read that run, so it names the other only if no restriction covers it.

## Two giants at once

We first blamed the rule that stops waiting for a run after 300 s. But `logistic` came back after 130 s, in the second in which the machine of the coordinator of `rings` was restarted.
A coordinator that stepped down gave its reservation back, and its successor took one without asking, as recovery does not queue. Now it lets the reservation run out instead, which takes 6 s.
If the successor needs longer, the run that was let in meanwhile goes back while it still prepares. That had held only for a run's first epoch.

## What the generated test found

It has runs that never end, with every kind of wait, beside one with priority. With the plain fix for A4 a run still starved: room was kept for it as if the run with priority would leave, so each that yielded was let in again at once.
That run now counts as having passed. And a run that cannot fit beside those with priority has no room kept for it.

## What an independent check found

- The reason of a run that waited for tables named their maker to anyone. And all runs that prepare no table seemed to share theirs, so such a run waited for one over other data.
- A query asked only its other workers whether a drain ends its epoch. The timeout of 30 s had hidden that, and a reader that paused now held its own worker's drain for an hour.
- **Two loads from a slow, steady store took turns for ever.** A worker in the middle of a split asks for none, so a split that lasted longer than a turn looked like a stall, and was begun again in each turn.
  Now a second epoch in a row without a save must stand still for 30 s before it counts as waiting, and each further one twice as long. So such a run still loses its first turn. To count the bytes that arrive would spare it that, and is not built.

## What is left

- A replay begins without asking, and yields only once its record names a checkpoint. One that reads a single machine's copy of a batch never has one.
- Cold runs are not admitted against the store. Each gets a share of the workers' requests instead.
- A giant that has not prepared after 300 s is still no longer waited for, and nor is a query that has given way once.
- Runs, queries and standbys still drive their epochs with their own code (step C4).
