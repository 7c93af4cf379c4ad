# An error's message is data

## The problem

A run's record in the catalog held whatever text it was given, and logs and terminals showed it as it was.

- A failed cast quotes its value. With a value of several megabytes the error could not be passed on or recorded, so the
  run never failed. It stayed `running` and was tried again for ever.
- A workflow's name had no limit. Sixty runs with names of 900 kB made `baton status` panic for every user, because Rust
  cannot pad a column to more than 65,535 characters.
- A quoted value is a piece of a claim. It reached etcd, its backups and the logs, which operators read and keep.
- Names, errors and rows could put escape sequences on another person's terminal.

## Where the message goes

The owner of a failed run needs the step and the cause, and usually the value too.

| option | why it was or was not chosen |
| --- | --- |
| Remove quoted values from the message by pattern | Each library quotes in its own way or not at all, and a value can contain quotes. A new release could leak without any test noticing. The owner would lose the value too. |
| Give every error structured fields | It would work for our own errors, but those of Arrow and DataFusion arrive as strings. |
| Encrypt the message in the record | An open cluster has no key, and the key would need a home outside the catalog anyway. |
| **Save the whole message as one of the run's files, and put a summary in the record** | Chosen. The file is copied, repaired and deleted by the code that does so for results. |

Only the last was built; the others were set aside on these arguments, without measurements.

The summary (`protocol/src/failure.rs`) is put together from the iteration, the step's name and one of a dozen fixed
phrases. The phrase is chosen by words in the message. A value that has such words can choose the wrong phrase, and an
unknown message gives only "an error", but neither copies any data. The type that holds both prints the summary as its
`Debug` form, so a careless log line is harmless.

The price is that the message can be lost. If every copy of a checkpoint is destroyed, its versions are computed again,
but the message is not. The status then gives the summary and says so. The simulator's check that a run fails for the
same reason had to allow for that: it now wants either the same message, or that notice with the summary of the right
message.

PostgreSQL's messages quote values too, and a trigger can raise any text under any code. A message is passed on only if
its class is about the session, the schema or the server, and it has no context, which PostgreSQL gives for a row of a
`COPY` and for a function. Otherwise the reason has the SQLSTATE and the name of the constraint or column.

## Bounds

Free text in the catalog has the type `Text<N>`, which cuts itself when it is made and when it is read. It counts bytes
of JSON, because a control character takes six there. It drops the middle, because a cast's error names the step before
the value and the type after it. Names that identify something cannot be cut, so a long owner or worker name is refused
where it enters. A test in `protocol/src/bounds.rs` builds the largest record and the largest delivery report, and
checks them against the catalog's 1 MiB. It names every field, so a new field does not compile until it is added there.

That leaves a full etcd as a lasting cause of refused writes. Every failed write is now logged, at most once in 10 s. A
refusal cannot be written into the record, so each worker remembers the revision on which it was refused, and shows the
run as paused for as long as the record is at that revision.

With 300 runs, of which 60 have such a long name, `baton status --json` took 0.03 to 0.05 s in three tries on a busy
host. At 05b55ff it panicked after 0.5 to 0.6 s.

```sh
baton up --dir cluster --workers 2 --threads 1
python3 -c "print('name: ' + 'n' * 900000 + '\nloop: {iterations: 1}')" > long.yaml
echo 'loop: {iterations: 1}' > short.yaml
for i in $(seq 60); do baton submit long.yaml --data . --cluster cluster; done
for i in $(seq 240); do baton submit short.yaml --data . --cluster cluster; done
time baton status --json --cluster cluster | wc
```

## Logs and terminals

Each has one writer that cuts and escapes: `cli/src/logging.rs` and `cli/src/show/terminal.rs`. The escapes are those of
JSON, so the same function serves `--json` without changing any value. The terminal's writer cannot tell a line break in
a name from one in the layout, so tables and the places that print a name or a reason escape line breaks themselves.

No writer can recognise data, so two sources of it are shut off whole. Events of libraries are dropped at every level.
A panic's message is logged only if it is a constant of the program. That makes some bugs harder to find, as the log of
a failed `assert_eq!` has its file and line, but not its values.

## What went wrong on the way

- The first version gave the bare summary when the catalog had no quorum, as if that were the whole error. The simulator
  found it in 2 seeds of 150. It then found the same in the answer to a repeated submission, in 3 seeds of 500.
- `explain` still let a line break in a name forge a line of output. The terminal test found it.

`tests/test_text.py` has the canary tests. They search etcd's write-ahead log, which still has values that were
overwritten, and they check that the same search finds the summary.
