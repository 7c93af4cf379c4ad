# G16: several workers that cannot read are left out in turn, so the run never ends

**State:** open. No fix was tried, for lack of time. **Found by:** an independent check of the patient reads. The build before those does the same.

**Promise.** A worker that cannot read an input is left out until it can.

**History.** Three of seven workers get no answer to their reads of objects, while their listings are answered. Each epoch lasts 50 to 60 s and blames one of them, and the next takes an earlier one back.

**Control.** With one such worker, the run ends in epoch 2 after 67 s.

**Likely cause.** Blame lapses after 30 s (`BLAME_TIME`, coordinator/worker_group.rs), and the next worker's fault takes longer than that to prove. `judge_late_reads` notes no outage (inputs/outages.rs), so the worker offers itself again.
It should note one with the late read's probe.

**Test.** `scripts/known-bugs G16`, which is expected to fail.
