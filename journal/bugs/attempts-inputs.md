# Attempts to break the fixes for inputs

An independent check aimed at W21 to W28, W35, O7, O8 and H23 to H26.

| what was tried | cases | what it found |
| --- | --- | --- |
| odd CSV values, in a first batch and against five types in a later one | 60 | [long ids were rounded](N-inputs-long-ids-became-doubles.md) |
| each bit of 24 Parquet files flipped, each read whole and in four pieces | about 150,000 | [wrong lengths of levels](N-inputs-wrong-length-of-levels.md), and [damaged footers](N-inputs-a-damaged-footer-is-believed.md) |
| sound files of pyarrow, Polars and DuckDB, and Apache's `parquet-testing` | 432 and 74 | no new refusal |
| streams whose batches differ, odd links and names, and tables with a log, each read by three inputs | 44 | [INT96 was cut](N-inputs-int96-was-cut.md) |
| what used to be read | 3 kinds | needless refusals after [W22](W22-stream-csv-batch-is-cast-to-parquet-types.md) and [W28](W28-folder-inside-a-delta-table-is-read.md) |
| copies that disagree | 2 | [empty copies](N-inputs-an-empty-copy-looked-shared.md), and [a second shared store](N-inputs-a-second-shared-store.md) |

W35, O8 and H23 to H25 got no new cases.

W27 was judged from the code. While the catalog is silent, a version does read its batch before the digest is durable.
But its rows reach a client only once the version is saved, with the digest of that batch. If the epoch ends first, they
are dropped, and the run is where it would be had the version waited. So no client gets two answers for one version.
