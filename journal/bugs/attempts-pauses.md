# Attempts to break the fixes of pauses

An independent check of H10 to H12, H27, H28, O1, T3 and T4. The 10 scripts of those bugs, and of L11 and L12, held.

| what was tried | cases | found |
| --- | --- | --- |
| A wiped worker that only two machines had heard of witnesses a cancel; then the catalog and a second disk go back | 300 seeds, 283 with an acknowledged cancel | nothing |
| The stories `wiped_witness` and `broken_path`, in which three workers recover the catalog at once | 100 seeds each | nothing |
| The only copies are on workers that are cut off | 8 seeds | [replays for ever](N-pauses-a-cut-off-copy-began-replays-for-ever.md), fixed |
| A worker is cut off while runs are queued | 6 seeds | [a false reason](N-pauses-a-cut-off-worker-names-an-outage.md), since fixed |
| A crowded run goes through its plainer plans | 3 runs | [paused for good](N-pauses-a-crowded-run-was-judged-by-its-plainest-plan.md), fixed |
| A sink's row of over 1 GiB | 1 | [a false remedy](N-runtime-a-row-of-over-1-gib-asked-for-memory.md), fixed |
| A witness lacks the catalog after a power cut | 3 seeds | what is left of [T4](T4-the-operator-forgot-too-much.md) |

These were only read:

- [The looser rule for a wiped worker](N-catalog-a-wiped-worker-waited-for-an-operator.md) keeps the proof. If both machines that
  noted a name lose it, a recovery may miss that worker. That is outside the proof's assumption, and is so without a wipe too.
- No condition lifts a user's pause: only an order clears `held`.
- A stream that has given up its memory goes on saying `waiting for _SUCCESS` if all mounts go missing, and goes on when they are back.
- The changed checks of reasons, and the simulator's operator, are stricter than before.
