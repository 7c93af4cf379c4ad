# The Python client runs the command

Analysts can submit workflows and read results from Python. This entry explains why that package starts the `baton`
command as a subprocess, and does not speak to the cluster by itself.

The hard part of a client is what it does when nodes fail: it probes a silent node on a second connection, takes a second
opinion on a status without quorum, and numbers its orders so that a frozen node's late copy is void. The fault tests
check all that, of the `baton` command.

| option | why not, or why |
| --- | --- |
| HTTP in pure Python | No binary is needed. But all of the above is written twice, and pages need a second encoding. |
| PyO3 over `baton-client` | One implementation, but Rust is built twice, as a library and as the command, and Ctrl-C needs care. |
| **run the command** | One implementation, which the wheel has anyway. An interruption is a kill. Each call costs a process. |

Only the last was built. It needed two additions that scripts can use too: `status --follow`, and `table`, which writes
an Arrow stream. Going through `results` would have fetched every sink to plot one state table, and written it to disk.

On a very busy 32-core host (load average 120), with two local workers and nine calls each, `run.status()` took 9 to 22 ms
(median 13), and `run.results()` of a million rows with five columns 242 to 569 ms (median 452). To see it again, put
`%timeit` before either in `examples/calibrate.ipynb`, whose queue is smaller. Reading one sink still fetches a run's
other sinks too, as pages hold them all.

`to_pandas` does not leave integers with NULLs to pyarrow, which makes floats of them and so rounds an id above 2^53.

## Testing `pip install .` without a second build

maturin builds only `baton-cli`. That gets the same features as the whole workspace does, so Cargo finds everything
built. But maturin takes `target/release/baton` away while it packs the wheel, which would break the tests that run
beside it. So the test gives Cargo the usual `build-dir` and a `target-dir` of its own.
