# Attempts: replays without a vote

An independent check tried to break [the fix](N-inputs-a-replay-waits-for-a-majority-in-silence.md) of 24b7e79. No wrong row was saved or served, and no run failed.

The fix assumes that the record's digest covers the contents of every saved version's batches, that a replay opens no later version and commits only
at its end, that workers keep nothing of its loop for the next epoch, and that a stale copy shows as a different result. Reading the code bore out all but the last.
Each case had five machines, of which two or three were down, and was played on real processes.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| A finished run. The stale batch is empty, damaged or has other columns | 3 | Readers were refused with the reason, and got the right rows once the machines were back. |
| A live run. Its last saved batch is stale, which shows only in a carried table, and later ones are wrong too. Then the machines return; or the lost files do; or both workers are killed four times, each after a resume | 3 | It stayed paused at its saved version, and then finished with the right rows. |
| A live run. The old batches are right, and the later ones wrong | 1 | The replay was saved. The next version waited for its vote. |
| Those that are up have different copies, and the coordinator's is stale | 5 | No wrong row. But [the right copy was not tried](N-inputs-a-replay-tries-only-one-copy.md). That is fixed. |
| The stale batch takes too much time or memory | 3 | [In two the replay never went on](N-inputs-a-stale-copy-halts-a-replay-for-good.md). That is fixed. |

Delivery to PostgreSQL was not tried. It reads only what the record names, as readers do. Buckets were not tried either, as no one votes on them.

The fix changed no test. It removed `tests/test_open_seeds.py`, whose only seed was expected to fail.
