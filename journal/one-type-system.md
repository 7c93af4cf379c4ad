# One type system

## The problem

A value had its Arrow type, and up to three things that no schema showed:

| hidden thing | what it did | lines |
| --- | --- | --- |
| a doubt | followed a CSV column, an enum or a `uuid` through the graph, into rules and on to other runs, and refused some comparisons. Its state was English inside a file name | 1,020, without the CSV reader's part |
| a subtype | told `char(n)` from `varchar` from `text`, and `floor(n)` from an integer, by PostgreSQL's rules of coercion | 620 |
| days | a second column beside each computed duration, so that twice 20 hours kept the hour 40 | 500 |

Each was meant to give PostgreSQL's answer for a type that Baton does not have. None could be finished, because files, state, structs and sorted lists hold only the Arrow type.
Twice 20 hours had the hour 40 in a step and 16 in state. A `uuid` after a `UNION` was counted twice. `concat` lost a padding that `LIKE` saw.
The repairs had bugs of their own: `greatest` of two lists of durations failed a run, `arg_max` of an ordered category was refused, and
[sound workflows broke](bugs/R2-N-sql-subtypes-broke-sound-workflows.md).

## The options

| option | for | against |
| --- | --- | --- |
| Real types: `char(n)`, `uuid`, `inet`, enums, a storable interval | PostgreSQL's answers | Every kernel, file format and stored table must learn them. Parquet holds no such interval. |
| Keep the marks, and refuse any use that they cannot serve | no wrong answer | The marks stay in every operator. `extract(hour FROM d)` would depend on where `d` came from. |
| **Convert at the input, and then let the type say it all** | one rule, the same in state, rules and the next run | Some answers differ from PostgreSQL's. |

## The choice

- **A duration is a length.** Its parts and text are those of PostgreSQL's `justify_hours`, which is the tests' oracle. An instant moves by the length, so `a + (b - a)` is always `b`.
  A plain difference has the parts that it had. An interval that must become a duration is measured, and one with months is an error.
- **`char(n)`, `uuid` and addresses are text**, as PostgreSQL writes them, and `char(n)` without its padding. The oracle is PostgreSQL over a view that casts them.
  So `hold = ' '` finds no blank `char(1)`, and a `uuid` in capitals matches nothing.
- **An enum, an ordered category, `citext`, `jsonb` or a collation of a column's own refuses its input** if the workflow reads the column for a use that text would answer otherwise.

For that last kind three rules were weighed:

| rule | `max(risk)` | `SELECT *`, `risk = 'high'`, `arg_max(risk, id)` |
| --- | --- | --- |
| It is text. | `medium`, in silence | right |
| If it is read, it must be declared. | refused | refused, though these are nearly all uses of an enum |
| **If it is read to be ordered, it must be declared.** | refused | right |

`submission/text_uses.rs` finds those uses by working back from the written keys and comparisons to the inputs, as the search for read columns does.
It runs only if an input has such a column, and changes no plan. Keys that only break ties do not count.

At first it ran only in the dry run. So a rule that a query built or an amendment brought, and a run that read the output, ordered the column as text, in silence.

| rule for those | wrong order | what else it costs |
| --- | --- | --- |
| If it is read, it must be declared. This deletes the search. | none | Every `pd.cut` column and every enum is refused, also by `SELECT *` in `baton sql`, which has no place to declare one. |
| A later rule may not name it, and no output may have it. | none | `risk = 'high'` is refused in a mined rule, and `SELECT *` in a sink. |
| **The same search answers for them too.** | none | one field of a rule's scope |

A rule's scope is its input, and so is a run's table to the next run. For each of their columns the search asks once which use would be refused. One function,
`Expr::text_uses`, judges queries and rules. No operator, plan or stored row knows of it. A file or a database that a sink has written has plain text, as its type shows.

## Wrong guesses

- That `extract(year FROM b - a)` could be refused, as a length has no years. Both peers give 0, and the comparison with them asks for it.
- That deleting the days was all. Arrow casts a *list* of durations to intervals of only hours, and refuses an interval with days as a duration. Both casts now go by the length.
- That a model needs no padding. One that was trained through a driver has `'P1 '` as a category, and every `char(n)` would have been [unseen](bugs/R2-N-models-a-char-was-an-unseen-category.md) again.
