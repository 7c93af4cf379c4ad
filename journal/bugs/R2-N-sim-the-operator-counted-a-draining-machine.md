# N: the simulator's operator counted a draining machine toward a majority

**State:** fixed. The fault was the test's.

**Found by:** a seed of the simulator, during the fix of S9.

**How it showed.** One machine was lost, one frozen and one draining. A run said that 2 of 4 machines saw its batch, and asked for `baton forget`, which never came.

**Cause.** A draining machine is no reference machine, but the operator took it for one, and so found 3 of 5.

**Fix.** The operator leaves out draining workers, as `crates/inputs/src/references.rs` does.

**Test.** The simulator's random seeds.

**Cost.** None.
