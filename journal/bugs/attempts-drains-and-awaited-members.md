# Attempts on drains of restarted workers, and on the wait for a lost member

An independent check of [the fix of a drain that never ended](N-catalog-a-drain-never-ends-after-another.md), and of what was called the fix of
[the files that stay for a lost machine](N-catalog-a-lost-machine-keeps-old-files.md).

## It assumed that only `baton forget` can end the wait

That broke. The simulated operator had begun to forget, in every random seed, a lost worker without a note. It may do so only where nothing else is
safe, and that was not shown: in the new story `heard_member` the catalog has lost nothing, the recovery has heard every worker, and no record is
superseded. Yet a deleted run's files stayed in 6 of 6 seeds, and a drain did not end in 6 of 6. The operator would also have hidden a worker
that fails to check in for any other reason, and is lost later.

So the seeds were not as strict as before. That operator is now only in the story `awaited_member`, and the bug is open again, against P54 and P56.
A wide sweep of random seeds will show it now and then.

## It assumed that the advice to forget does no harm

The notice said "Start them, or run `baton forget WORKER`" of any member that had not checked in, also of one that will return. By reading, the files
of a run that only this member remembers would then go. The notice now adds "for each that is gone for good", as that of a recovery does, and
the guide says what is at stake. A member that is merely slow can be named too, but `forget` refuses one that answers and can be a witness.

With real processes and an emptied catalog, both holders named the absent member. A deleted run's files went, and the notices with them, once it
was forgotten, and also once it returned.

## It assumed that a drained worker seldom starts again

That held. In 60 seeds one worker of six was restarted and drained 25 times each, at random moments. Some seeds had a frozen worker, a slow catalog, or one that
restarted. Of 29,713 lists of workers none took 5 s, and 9 were refused. In each of the 14,622 that called the worker drained, it was no witness. Every last drain ended.

The list asks again only if a worker was drained when asked and has restarted since. No count bounds that, but each further round needs another whole drain.

## Not tried

A drain does not wait for its own worker's note. If that worker has no files, and a late record that it cannot give to the catalog, it might be
called drained too early. We saw that only by reading, and have no case in which the rescue is stuck while the drain goes on.
