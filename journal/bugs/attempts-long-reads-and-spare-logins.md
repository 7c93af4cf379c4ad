# Attempts to break the fixes for long reads and spare logins

An independent check of [long reads](N-catalog-all-runs-must-be-listed-within-five-seconds.md) and [spare logins](N-delivery-spare-logins-pass-the-limit-of-sessions.md).
The catalog had three real members, behind proxies that held each large answer for 6 s. No read gave an old or unconfirmed answer.

| what was assumed | cases | outcome |
| --- | --- | --- |
| a member that has skipped a write is found out in a long list too | 72 lists | It held. A proxy forged that member's answers. While it is also the fastest, long lists fail, as all did before the fix. |
| the member that answered first does so again | 1 | [It need not](N-catalog-members-seemed-to-disagree-about-a-long-list.md); fixed. |
| a quorum that is lost during a list is reported within 10 s | 4 | It held: after at most 8.5 s by the list, and 5.1 s by another read. Two lists had been answered before the loss, and succeeded. |
| a member that dies or freezes during a list does not hold up writes | 4 | It held: a read and a write took at most 2 s together, and the lists succeeded. |
| only a login that has succeeded has a session | 1 | [A slow one has too](N-delivery-slow-logins-overlap.md); open. |

A rollback in the middle of a long list was only reasoned about: every answer that is compared must be of one incarnation.

**The changed test.** The test of spare logins now counts only sessions that are 2 s old. Together with the test in `logins.rs` it is less strict than before, as
that allows two sessions for a moment, and does not count logins that are under way. The test of the open bug counts every session.
