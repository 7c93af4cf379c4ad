# A workflow's own functions, and queries in files

Analysts repeated one formula in many steps, and kept long queries inside YAML, where no editor helps.

## Functions

| option | verdict |
| --- | --- |
| Replace text | Precedence, quotes and positions all go wrong. |
| A function in DataFusion's registry | Its types would be fixed for all calls, and constants would not be typed by what they meet. |
| **Replace the call in the parsed query** | As with [parameters](parameters.md), no later pass and no cache knows of it, and aggregates work. |

A function may call only those above it, so there is no cycle to look for. It has no subquery and no free column, so no name can be captured.
Sixty functions that each call the one before twice would have 2^60 parts. The first limit, of 200,000 parts, was too high: the check ran out of its
384 MiB first, and blamed the whole file. It is now 20,000.

## Files

The files could travel beside the workflow. Then the submission, its digest, `show`, forks and the output folder would each have to know of them.
So the client puts each query into the workflow's text, in double quotes, which YAML allows in flow style too. It keeps a map of the pieces, by which
an error gets its own file and line. Only names that end in `.sql` are read, so a colleague's workflow cannot send off a key.
