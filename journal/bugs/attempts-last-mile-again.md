# What an independent check tried against the fixes on the last mile

It read the fixes that [the first check](attempts-last-mile.md) had led to, and those for hedging, unread answers, a closed stdout and a stalled
log. It found eight bugs. All have been fixed.

| what was assumed | cases | outcome |
| --- | --- | --- |
| a number that no command acts on may be old | 2 | [It is still a claim](N-delivery-the-list-showed-the-old-primarys-number.md). |
| statuses that come together share a login | 2 | [Not one that fails, and nothing limited their rate](N-delivery-statuses-flooded-the-database.md). |
| a term without a commit means a slow link | 2 | [A refused row does that too](N-delivery-a-worker-held-back-for-no-transaction.md). [One case was left](N-delivery-a-silent-cut-after-two-lost-leases.md). |
| one of eight workers answers | 1 | [Else the others were not asked](N-client-eight-stuck-workers-hid-the-others.md). |
| a line that was handed to stderr is in the log | 1 | [Not if that gives errors](N-api-a-log-with-errors-hid-requests.md). |
| a run that has ended has nothing more to show | 1 | [Its delivery goes on](N-console-a-finished-runs-delivery-stood-still.md). |
| a listing that hangs for 30 s holds nothing up | 3 | It held. Only the listing of a restarted worker's checkpoints or cache hung. The run saved and could be read until the stall was noticed. Then it went on without that worker, or paused and said why. |
| pandas and Polars keep a value, or refuse it | about 170 | These tables were made by hand. It held, [but for a `Date64` with a time of day](N-client-pandas-dropped-the-time-in-a-date64.md). Polars also changes a dictionary of extreme timestamps, but a sink's column arrives as plain timestamps. |

Only read, with nothing found: durable commits; taking room from unread answers; the rule for clocks; a closed stdout. The console never reads the
browser's clock. If its worker's clock refuses a token, it shows that reason and asks for another.

The test of `delete` after a failover was replaced with its fix. The new one is stricter: the successor takes no rows meanwhile, so a refusal is the
only right answer, where the old one also passed if `delete` came late.
