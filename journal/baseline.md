# The baseline

This entry records the starting point against which later work on speed is measured. `calibrate` is the example workflow
that stands for the main job: it scores insurance claims 100 times while it adjusts its rules.

The first version that ran the main job from start to finish is commit 547f81d, tagged `baseline`. It had the marker
engine, saving and recovery, and evaluated every expression with Arrow's and DataFusion's kernels.

`calibrate` on 10 million claims, 4 workers, 16 cores of a quiet 32-core host, seed 11, the whole command:
**8.285, 9.128 and 9.323 s**.

To time any later commit against it, build it elsewhere and name its binary:
`bench/compare calibrate --claims 10m --cores 16 --peers ../baseline/target/release/baton`.
[bottlenecks.md](bottlenecks.md) says where the time went from there.
