# What an independent check tried against deliveries, the scheduler and leases

It read the confirming of deliveries, the wait of a new scheduler, the renewal of a coordinator's lease between epochs, and the turns of huge files.
No row was lost or doubled.

| what was assumed | cases | outcome |
| --- | --- | --- |
| a host that does not answer leaves time for the next | 1 | [Not one that hangs](N-delivery-a-hung-primary-hid-its-successor.md). |
| `synchronous_commit` stays as it is during a transaction | 1 | [A reload changes it](N-delivery-a-reload-made-a-commit-asynchronous.md). |
| a run has one row in the progress table | 2 | No row came twice, [but delivery stopped](N-delivery-a-progress-table-without-its-key.md). |
| a term with a commit was not in vain | 1 | [It can be for another run](N-delivery-other-commits-kept-the-lease-going-round.md). |
| a term without a commit was ended by the takeover | 2 | [Not if its connection broke](N-delivery-a-silent-cut-after-two-lost-leases.md). [One case is open](N-delivery-a-fourth-silent-cut-in-one-version.md). |
| only a small run can be first at a new scheduler | 20 seeds | [So can a large one](N-scheduler-a-fresh-small-run-is-one-too-many.md). |
| a coordinator that compares plans keeps its run | 20 seeds | It held, [but also after a cancel](N-fallback-comparing-plans-outlived-a-cancel.md). |
| only huge files can fill a connection | 2 | [Many ordinary ones can](N-store-many-files-could-fill-a-connection.md). |

Only read, with nothing found: a `delete` that races with a saved version or a takeover; a commit whose answer is lost; a renewal that is dropped in
mid-write. Not tried: replicas that really stream, and more than 16,000 runs on one connection, beyond which the report leaves the oldest out.
