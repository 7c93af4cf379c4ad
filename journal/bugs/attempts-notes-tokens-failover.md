# What an independent check tried against four late fixes

It read each fix for what it assumes, and ran 13 new cases. They found four bugs, which have been fixed.

| fix | cases | outcome |
| --- | --- | --- |
| [pending names are taken back](N-host-a-death-hides-a-folders-error.md) | 1 | [A note that came back removed acknowledged files](N-host-a-note-comes-back-after-a-disk-crash.md). Two writes of one name at once could do so too, but `host/src/watched` allows only one call for each path. That was read, and not run. |
| [an absent folder](N-inputs-a-missing-mount-inside-the-root-fails-a-run.md) | 8 | No bug. Five kinds of links into a missing mount paused the run, which finished later. A removed file and a link's removed target failed it. So did a folder that had become a link to itself, which is no missing mount. |
| [revocations without a quorum](N-api-a-revoked-token-reads-without-a-quorum.md), and a token's date | 3 | [An old disk vouched for a revoked token](N-api-an-old-disk-vouches-for-a-revoked-token.md). [A worker's slow clock ended commands](N-client-one-workers-clock-ends-a-command.md), as a fast one was known to. |
| [an old report of a delivery](N-delivery-an-old-report-is-believed.md) | 1 | [It was still believed after its writer had restarted](N-delivery-the-report-of-an-earlier-process-is-believed.md). |

The tests that those fixes changed are as strict as before, or stricter.

Two more bugs were seen in the code, and later shown by tests. They are open.
[A mount point that has a stray file in it](N-inputs-a-stray-file-in-a-mount-point.md) still looks like a folder whose files were removed.
And [a `delete` in the few seconds before the sink writer notices a failover](N-delivery-a-delete-just-after-a-failover.md) went by the old primary's word, until it was fixed.
