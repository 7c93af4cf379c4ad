# A restriction is state, and only a command lifts it

## The problem

Restrictions were the union of the living workers' options. Four leaks followed from that one fact, and each was found by a separate check.
Draining the only worker with an option turned an outsider's 403 into 200. A run from before a restriction opened when that went. A backup
had none. And a run had to note the names of those that it had met (`restricted_by`), which missed each new indirect way of meeting one.

## Where they live

| option | |
| --- | --- |
| Keep every worker's declaration for ever | Not built. A dead worker's old groups could never be changed. |
| Only commands, and no options | Not built. A new cluster would be open until the first command, and so would one on empty folders. |
| One mirrored key, to which workers add as they start | Chosen. It is in backups, and a rescued mirror's copy is added to it. Two copies merge by union, which opens nothing. |

Each worker's options are still noted, for one purpose: other groups for the same place replace those that no member names any more. That is
decided only as a worker starts, so neither a drain nor `forget` changes anything. Those notes are also all that b5b3acb8 stored, so the key begins as their
union, with those of workers that are gone.

What if a worker still has the option of a lifted restriction? To ignore an unchanged option would be silent about an operator who means
to restrict again, and that is a leak. To refuse the lift would cost a restart of the fleet. So a start imposes it again, and `lift` says so, or edits `cluster.json`.

## Which runs came before a lift

Dates of submission would rest on two clocks. Instead a run notes the last lift that its submitter's worker knew of, and every later lift binds it.
A lift's number is its date, raised above the last, so that a restored cluster goes on with the same order.

A run that is made from another could take the lesser of the two numbers. Then a fork of any old run would be closed by a lifted folder that only the fork reads.
So the number is lowered only as far as the lifts that really bind the other run.

Rows from a table that runs deliver to may be any run's, so every restriction binds them, lifted or not. The price is that such a table never opens again; a view of it does.

`restricted_by` could not go altogether. A backup of b5b3acb8 has no restrictions, and those names are all that keeps its runs closed. They are read, and no longer made.

## Runs of a42355aa

They did not note where links, logs and delivered tables led, so they count as having read anything. Their records do not show their age, as b5b3acb8 has
written them again with every field. The edition in the submission does, and forks inherited it.

| option | |
| --- | --- |
| Treat every run from before this release so | Not built. It would close b5b3acb8's runs to their owners for nothing. |
| Mark the records in one pass after the upgrade | Not built. Until it ends each run is wrongly open or wrongly closed, and a restore needs it again. |
| Read the submission when a limited client first asks, and remember the edition | Chosen. |

A run that b5b3acb8 accepted with an *input* from such a run took over its notes, gaps and all. To close every earlier run with such an input would be simplest,
and would mostly close runs for nothing. So the inputs are followed by id and uid. If one of those runs is deleted, nothing tells its age, and it counts as old.

## Revocations and deliveries

Only cancelled runs stopped delivering, and they compared the revocation's date with the submission's. A restore sets those dates to zero, so it would have let them go on.
Now a run and a waiver each note the number of the owner's last revocation, and count only while that is still the last. No clock is involved, and nothing
has to take a waiver back. A restored run, or one of an earlier release, has no note, so any revocation of that name makes it wait.
