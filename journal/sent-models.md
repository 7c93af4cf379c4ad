# Models that are sent, features by name, and several outputs

An analyst has a booster in a notebook. To use it they had to get its file into the data root, which they often cannot write, and which all its readers
can read. Beside data frames there was no such root at all. They also had to list every feature in order, and a model of several classes was refused.

## Where a sent model lives

| option | verdict |
| --- | --- |
| The client writes it below `staging`, as it does with data frames | Only for Python, only if the data are frames too, readable by whoever reads that folder, and nothing deletes it. |
| The client puts it into the workflow's text, as it does with `.sql` files | That text is parsed in a sandbox several times, is shown whole by `show`, and has 4 MiB. |
| A captured input, of which the run keeps a copy | Writes a file to two disks that nothing reads again. |
| The client sends the parsed trees | Smaller, but the stored form would become part of the API, and every index in it would need checking. |
| **A field of the request, read into an input's snapshot** | The trees of any model already travel in the submission. So forks, sweeps, refreshes, backups and access need no code of their own. |

Only the last was built. The request's digest covers the models, so an id cannot be reused with another. Without models it is what it was.

A body may have 12 MiB, as a fork's already might, since a port holds only 16 MiB of unfinished requests. The command compresses large files, and a worker unpacks
at most 64 MiB. Uploads in parts would lift that, at the price of state between requests.

A sent model needs no entry in the workflow, and takes the place of a path if there is one. Together those would let `--model gmb=new.txt` run the old
file in silence, so a model that is neither listed nor called is refused. For the same reason a fork cannot change the path of a sent model without `--refresh`.

The Python package sees the object's class, which XGBoost's file does not record. So it marks an estimator, with its `missing`, and a model that stopped
early needs no `rounds`.

## By name

The call gets its arguments when names are bound, as references like any other, so `GROUP BY`, pruning of columns and types need nothing new.
SQL folds names and data frames do not, so case counts only where it tells two columns or two features apart. A step that selects `amount` twice calls the second
`amount:1`, and plain SQL would take the first. Nobody wrote the name here, so that is ambiguous. In a function's body it is refused: the caller's columns
would be used, and the function's arguments of the same names ignored.

## Several outputs

Each tree has its output, and the splits are decided once for all. A tree of XGBoost whose leaves hold vectors becomes one tree for each output. That walks it
several times, but leaves one kind of tree. `predict` refuses such a model rather than choose a class.

## What it costs

On three cores of a busy host, with a build that is not fully optimized, three times each. Seconds until a submission is accepted:

| model's file | from the data root | sent by the command | sent over HTTP, not compressed | a booster from Python |
| --- | --- | --- | --- | --- |
| 72 kB | 0.06 to 0.07 | 0.07 to 0.08 | 0.05 to 0.06 | 0.09 to 0.14 |
| 1.7 MB, LightGBM | 0.21 to 0.25 | 0.22 to 0.26 | 0.21 to 0.24 | 0.35 to 0.40 |
| 3.3 MB, XGBoost | 0.29 to 0.34 | 0.37 to 0.39 | 0.31 to 0.33 | 0.45 to 0.49 |
| 19 MB, XGBoost | 0.93 to 1.06 | 1.33 to 1.48 | too large | 1.83 to 1.89 |

So most of the time is not the sending. It was not profiled. A whole run that scores a million rows of 20 features for five classes, with 500 trees, takes
1.4 to 2.6 s where LightGBM's `predict` takes 12.6 to 13.5 s, and 1.8 to 2.4 s where XGBoost's takes 6.4 to 7.0 s, each on the same three cores.

## A wrong answer on the way

How a value was compared went by a list of LightGBM's variants, and one was missing: a model with a list of numeric categories beside a boolean feature.
Its features were rounded to 32 bits, as XGBoost's are. Tests had such a model, but no value that rounding takes across a threshold. The code now asks which library it is.
