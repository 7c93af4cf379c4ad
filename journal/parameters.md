# Parameters

**The problem.** Twenty settings of one workflow took twenty copies of its text, made by string replacement. A quote in a value
broke the query, and nothing recorded which value a run had.

## Where a value enters

| option | for | against |
| --- | --- | --- |
| Replace `$name` in the text | no code in the engine | A value is read as SQL: `5-$n` with -3 begins a comment. Positions in messages shift. A predicate that `next` builds is not in the text. |
| A variable at run time, as `$iteration` is | one plan for all values | Every fingerprint of a prepared table would have to name the values. `LIMIT`, `lag`, frames and `INTERVAL` need constants. The optimizer could not use it. |
| **A constant in the parsed tree** | It means exactly what that literal means. Plans, and so their fingerprints, differ by themselves. | Each set of values is compiled anew. |

We chose the third (`sql/src/query/params.rs`). A rule's predicate goes through the same function when it is parsed in mid-run, so
the parser of predicates holds the run's values. Tables that no parameter reaches keep their fingerprints, and runs with
different values share them.

Two things differ from a written literal. `ORDER BY $n` would become a column's position, so a bare parameter is refused as a key.
And `SELECT $n + 1` would be named after its value, so it is given its written name first.

## What is stored

The stored definition has every parameter with its value, defaults included. Its digest is the key of graphs, plans and the rule
cache, and it is what a new coordinator compiles. Storing only the overrides would have made whoever shows a run parse its YAML.

The request's digest decides whether an id may be used again. It covers the settings after they have been typed, and without those
that equal their defaults. So `--set share=2`, `--set share=2.00` and `2.0` over HTTP are one request, and a request without
settings has the digest that it had before there were parameters.

## Traps

- The JSON library's parser of fractions is not always exact, unless a feature is on that would build DataFusion again. A number
  is therefore parsed from its raw text.
- A workflow from a Python dict is sent as JSON, which has no dates, and a default in quotes is a text. The client writes dates without quotes.
