# Leads on runs that stand still

| lead | outcome |
| --- | --- |
| A machine that keeps stalling keeps a wide run from saving (K27). | Not shown. One of four machines, the coordinator's or another, was stopped for 2 to 4 s again and again for two minutes, and a loop of 5 s iterations went on saving. A run takes a machine back only after it has saved what it has begun, and each loss doubles the machine's back-off. Each still costs the iteration that is under way. |
| S3's circuit breaker is by bucket, so one run's stalled files fail another's reads. | True, and [fixed](R2-H6-two-files-that-time-out-keep-a-wide-run-at-version-0.md). |
| A deleted bucket is retried every second. | Kept. A store without its disk gives the same answer, and what cannot be reached is no error of a run. The status quotes the answer, and the run [holds no other back](R2-H5-a-run-that-s3-refuses-keeps-others-queued.md). |
| A drain leaves runs without a coordinator. | True, and [fixed](R2-N-coordinator-a-drain-left-runs-without-a-coordinator.md). |
| `OtherPlans::find` takes a failed call for another release. | Read in the code, and not shown on a cluster, so it has no test. Only a `No` counts, as every release that can share a cluster knows the question. |
