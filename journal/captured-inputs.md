# Inputs that cannot be read twice

A run's output is a function of its input, and any part of it may be computed again weeks later. A table in PostgreSQL will have changed
by then, and another run may have been deleted.

| option | verdict |
| --- | --- |
| Workers read in parallel from an exported snapshot | It lasts only while one session stays open. That holds back the vacuum, and ends with a failover. |
| Read again, and fail if a digest differs | Verdicts change all day, so any dead worker would fail the run. |
| Export to the data root | Workers may only read there. |
| For another run, count references to its files | Deleting a run would no longer free its disk, and its files are cut differently when they are computed again. |
| **Copy the rows at submission** | A run with a stream already keeps copies of its small inputs, which are repaired and deleted with it. |

So the rows become one Parquet file, which is saved as that copy. Its name is its digest, so an unchanged table finds its cached columns.
No operator knows of it. The price is that one worker reads the table and holds the file in memory, which is the reason for the limit.
None of the other options was built.

## Details that decide answers

- All tables of a connection are read in one `REPEATABLE READ` transaction. A test moves rows between two tables meanwhile.
- `COPY` to CSV and Baton's CSV reader would have been less code. But that reader takes an empty text for NULL, and has no arrays. So values come in binary form.
- A `numeric` without a scale gets the longest that its values are stored with ([why](bugs/R2-A22-a-numerics-type-followed-its-values.md)). A `DOUBLE` would have changed amounts silently.
- No statement has a name, so PgBouncer's transaction mode works.

## Rights

A run's record names what it has read, and each request is judged by today's restrictions. So a run takes in the sources of any run whose table
it reads, and its connections. Otherwise one more run would have made restricted rows public.

Connections used to be only for writing, and their tables hold the rows of restricted runs. Being able to read them opened a way round
every restriction. A table with the columns that a delivery adds is therefore refused to a client whom any restriction binds.
