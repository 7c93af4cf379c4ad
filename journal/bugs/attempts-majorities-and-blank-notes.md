# Attempts on a submission's majority, and on blank notes

An independent check of [the fix that has every submission need most machines](N-inputs-a-submission-believed-an-old-store.md), and of
[the blank note](N-catalog-a-frozen-worker-checked-in-to-an-older-catalog.md) that comes before a check-in. All cases had real processes.

| what was assumed | cases | found |
| --- | --- | --- |
| a vote knows of all machines after the catalog was emptied, if its one or two workers have kept their disks | 2 | nothing |
| the same if their disks are empty too | 2 | [a wrong answer](N-inputs-a-vote-before-the-catalog-has-recovered.md); open |
| a blank note counts for no one | 2 | [it does for a worker with the empty name](N-catalog-a-nameless-worker.md); open |
| a blank note holds no files for good: its worker is up, returns, returns with an empty disk, or is forgotten | 4 | nothing |

**Only read.**

- A stream's store is noted only from a vote that most machines have won. A first batch that fewer have seen gives none.
- The refusal breaks no promise. P24 is about runs that have been taken, and a submission with the id of a run that exists does not wait for the vote.
- Old files and retirement read the notes through one function, which goes by the name inside a note.
- A worker that dies between its two writes is like one that dies before them, which is [an open bug](N-catalog-a-lost-machine-keeps-old-files.md).
  That window is now one write longer. A worker with an empty disk does not blank its first note.
- [The change to `has_older`](N-catalog-a-write-that-was-given-up-kept-a-deleted-runs-record.md) only has more tombstones written, until both files have one.

## The tests that were changed

The first four passed ten times of ten, with all their cases.

- Two tests of submissions demanded that two of five machines take a run. No test can demand both that and the fix. They now demand the refusal, and one
  of them the right rows once a third machine is back. The second half of the other now adds little, as every store is refused.
- Two tests of followers give two workers one machine's label. The cut and all demands are the same, and each still asserts that workers of the other half
  refuse. They are as strict.
- The tests and the story that wait for notes now wait for signed ones, which is what they meant. The simulator's operator takes a member with a blank note
  for unheard, as the engine does. It excuses no more than it did for a member without a note.
