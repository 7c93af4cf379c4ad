# Runs of an earlier release

## The problem

Up to b5b3acb8 an unfinished run went on after an upgrade if all its SQL and inputs were on a list of what had kept its meaning. The lists had to be held against
the frozen answers of four editions, and the gate built three earlier releases for them. They still paused runs that had not changed, and each bug fix was a new entry.
Release 0.2.0 changes division, casts, constants, the order of NULLs, durations and CSV, so almost no workflow would have been on the list.

## The options

| option | verdict |
| --- | --- |
| Keep the lists | Deleting them, with their tests, removed 3,393 lines and added 77. |
| Keep each old meaning beside the new one | Every kernel would have two forms for good. |
| Mend a run in place, and let it go on | One run would have two meanings, and a replay could not give its digests. |
| **Pause every such run, and go on by a fork** | A fork is already a new run that begins with another's checkpoint. It costs the user three commands for each run, which the reason gives. |

## What a fork knows of its parent

A fork compiled its parent's workflow, to number the state and the carried tables and to compare their types. An earlier workflow may not compile, or compile to other types.

| option | verdict |
| --- | --- |
| Apply `--fix` in memory, and compile that | It would compare today's types with today's. A `to_timestamp` in a `start` has gained a zone, and the fork would have read the stored rows as the new type. |
| A graph without operators | Any code that looked at its operators would find none, and say nothing. |
| **A `Shape`: names, keys and `in_flight` from the YAML, and types from what was stored** | Chosen. It serves every fork, and only amendments and previews still ask for a graph. |

The state's columns are in the submission. A carried table's are stored nowhere but in its rows, so the fork compares the types of each batch that it copies. Their names are
not stored at all, and a file that swapped two columns of one type would have swapped their values in silence. Names do not depend on meanings, so they are compared with those of the
parent's workflow, mended in memory. At first that took its graph, and a parent that no mend could make compile was not compared at all, which was a wrong answer. Now only the
names are bound, with no types, in the table's `start` and in what that reads (`sql/compile/column_names.rs`). If even that fails, the fork is refused.

Saved rules are data, and may have a `/` of integers. Each is bound as `--state` would bind it, so the fork is refused at once and does not fail in its first iteration.

## What else follows

- A replay used to be allowed in any release, as it was kept only with the same digest. It would now seldom compile, so it is refused, and repair gives an earlier run's files as many copies as an amendment has.
  For that the record has the edition: repair does not load submissions.
- A fork that the upgrade stops before its first version can be forked at its own start, as its parent may be deleted.
- `explain` and `why` only describe a run, so they read its workflow with today's rules and the mends of `--fix`. If that does not compile, `explain` is refused and `why` shows whole state tables.
- `check --fix` reads a stream's first batch, which an endless run has often lost. The parent's pins still have its columns, so `fork` has `--fix` too.
- A run that a user has paused gets no coordinator, so nothing would write its reason. The status derives it from the record's edition.
