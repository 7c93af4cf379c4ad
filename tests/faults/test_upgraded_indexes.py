"""Earlier releases read no index from a Parquet file's footer."""

import pandas

from harness.queries import rows_of, write

from .fleet import Fleet
from .test_upgrades import upgrade

INPUTS = {"today": "{iteration}/", "t": "t/"}


def test_a_run_goes_on_unless_it_reads_a_column_that_may_be_one(tmp_path, earlier):
    def feed(files, column="paid"):
        return write(
            tmp_path, files, f"SELECT count({column}) AS n FROM today, t", inputs=INPUTS, loop={"iterations": 2}
        )

    for name, ids in ("a", range(3)), ("b", [3, 4, 6]):
        feed({f"t/{name}.parquet": pandas.DataFrame({"paid": 1}, pandas.Index(ids, name="id")).to_parquet()})
    feed({"1/a.csv": "day\n1\n", "1/_SUCCESS": ""})
    fleet = Fleet(tmp_path, 3, members=1)
    for node in fleet.nodes:
        node.binary = earlier
    with fleet:
        plain, indexed = fleet.submit(*feed({})), fleet.submit(*feed({}, "id"))
        for run in plain, indexed:
            fleet.wait_for_version(run, 1)
        upgrade(fleet, fleet.workers)
        feed({"2/a.csv": "day\n2\n", "2/_SUCCESS": ""})
        assert rows_of(fleet, plain) == [(6,), (6,)]
        assert fleet.wait_for_pause(indexed, "some files of `t` lack")["saved_version"] == 1
