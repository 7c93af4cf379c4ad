"""A frame, a parameter, a file of rows or a model that an analyst gives is used as it is, or refused."""

import datetime as dt
import os
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import baton
from harness import ROOT, wait_for
from test_given_values import client, finished, holding, rows  # noqa: F401
from test_python import command_on_the_path  # noqa: F401


def values(answer):
    return answer.to_arrow().column(0).to_pylist()


def test_a_frame_takes_an_inputs_place_for_the_steps_too(tmp_path):
    (tmp_path / "claims.csv").write_text("paid\n1\n20\n30\n")
    (tmp_path / "limits.csv").write_text("most\n10\n")
    steps = {"all_claims": "FROM claims", "flagged": "SELECT paid FROM all_claims, limits WHERE paid > most"}
    workflow, frame = {"inputs": {"claims": "claims.csv", "limits": "limits.csv"}, "steps": steps}, {"paid": [2, 50]}

    def flagged(**tables):
        return values(baton.sql("FROM flagged ORDER BY paid", tmp_path, workflow=workflow, **tables))

    assert flagged() == [20, 30]
    assert flagged(claims=frame) == flagged(Claims=frame) == flagged(all_claims=frame) == [50]
    assert flagged(claims=frame, limits={"most": [0]}, spare=frame) == [2, 50]
    with pytest.raises(baton.WorkflowError, match=r"(?s)the table `claim` is given.*claims"):
        flagged(claim=frame)
    with pytest.raises(baton.BatonError, match="give each table by its name"):
        baton.sql("FROM data", data=pd.DataFrame(frame))


@pytest.mark.parametrize("kind", [np.float16, np.float32])
def test_a_narrow_float_is_the_same_number_as_a_parameter(kind):
    workflow, cutoff = {"params": {"cutoff": 0.5}}, kind(0.7)
    answer = baton.sql("SELECT CAST($cutoff AS DOUBLE)", workflow=workflow, params={"cutoff": cutoff})
    assert values(answer) == [float(cutoff)]


def test_numpys_own_dtypes_arrive_with_their_values():
    given = {
        "bytes": (np.array([b"a\0b"]), b"a\0b"),
        "text": (np.array(["a\0b"]), "a\0b"),
        "span": (np.array([2], "timedelta64[15s]"), dt.timedelta(seconds=30)),
        "time": (np.array([3], "datetime64[10s]"), dt.datetime(1970, 1, 1, 0, 0, 30)),
        "masked": (np.ma.array([b"a"], mask=[True]), None),
    }
    answer = baton.sql("FROM t", t={name: column for name, (column, _) in given.items()})
    assert answer.to_arrow().to_pylist() == [{name: value for name, (_, value) in given.items()}]
    assert values(baton.sql("FROM t", t=pd.DataFrame({"v": [b"a\0b"]}).astype("S3"))) == [b"a\0b"]
    mixed = pd.Categorical([dt.date(2020, 1, 1), dt.datetime(2020, 1, 1, 5)])
    for table in {"v": mixed}, pd.DataFrame({"v": mixed}):
        with pytest.raises(baton.BatonError, match="give its values one type"):
            baton.sql("FROM t", t=table)


def test_a_category_of_uuids_keeps_its_rows():
    ids = [uuid.UUID(int=1), uuid.UUID(int=1), uuid.UUID(int=2), None]
    for table in {"v": pd.Categorical(ids)}, pd.DataFrame({"v": pd.Categorical(ids)}):
        assert values(baton.sql("FROM t ORDER BY v NULLS LAST", t=table)) == [it and str(it) for it in ids]


def test_one_text_of_numpy_is_no_column_of_its_letters():
    with pytest.raises(baton.BatonError, match="1-dimensional"):
        baton.sql("FROM t", t={"v": np.array("abc")})


def test_a_parquet_file_has_the_same_values_as_state_and_as_an_input(client, tmp_path):  # noqa: F811
    spark = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    legacy = pa.table({"v": pa.array([-719164], pa.date32())}, metadata={"org.apache.spark.version": "2.4.8"})
    for table, options, want in [
        (pa.table({"v": [dt.datetime(9999, 12, 31)]}), spark, dt.datetime(9999, 12, 31)),
        (legacy, {}, dt.date(1, 1, 1)),
    ]:
        pq.write_table(table, file := tmp_path / "given.parquet", **options)
        fork = holding(client, [want.replace(year=2020)]).fork(1, state={"s": file})
        assert rows(finished(fork).state("s")) == [{"v": want}]


def test_a_struct_may_be_null_beside_a_field_that_always_is(client):  # noqa: F811
    given = [{"v": {"a": 1, "b": None}}, {"v": None}]
    fork = holding(client, [{"a": 0, "b": "x"}]).fork(1, state={"s": given})
    assert sorted(rows(finished(fork).state("s")), key=str) == sorted(given, key=str)


def constant(score):
    return lightgbm.LGBMRegressor(n_estimators=1, n_jobs=1, verbose=-1).fit([[0], [1]], [score, score]).booster_


def test_a_fork_takes_no_model_that_only_a_start_calls(client, tmp_path):  # noqa: F811
    constant(1).save_model(tmp_path / "a.txt")
    constant(2).save_model(tmp_path / "b.txt")
    workflow = {"models": {"gbm": "${model}.txt"}, "params": {"model": "a"}, "loop": {"iterations": 2}}
    workflow["state"] = {"risk": {"start": "SELECT predict(gbm, 0) AS r"}}
    run = finished(client.submit(workflow, tmp_path))
    for change in {"models": {"gbm": constant(2)}}, {"params": {"model": "b"}}:
        with pytest.raises(baton.BatonError, match="model `gbm` would change nothing: only the `start` of `risk`"):
            run.fork(1, **change)
    assert rows(finished(run.fork(1, refresh=["gbm"])).state("risk")) == [{"r": 1}]


def test_a_fork_that_sets_a_sent_models_path_reads_that_file(client, tmp_path):  # noqa: F811
    constant(2).save_model(tmp_path / "b.txt")
    workflow = {"models": {"gbm": "${model}.txt"}, "params": {"model": "a", "k": 1}, "loop": {"iterations": 2}}
    workflow |= {"steps": {"s": "SELECT $k * predict(gbm, 0) AS r"}, "sinks": {"s": {"from": "s"}}}
    run = finished(client.submit(workflow, tmp_path, models={"gbm": constant(3)}))
    for params, models, want in [({"model": "b"}, {}, 2), ({"k": 2}, {}, 6), ({"model": "b"}, {"gbm": constant(4)}, 4)]:
        assert rows(finished(run.fork(1, params=params, models=models)).results("s", 2)) == [{"r": want}]


def test_a_local_cluster_ends_with_a_python_that_is_killed(tmp_path):
    script = "import baton, sys, tempfile\ntempfile.tempdir = sys.argv[1]\n"
    script += "with baton.local(2): print(flush=True); sys.stdin.read()"
    variables = os.environ | {"PYTHONPATH": str(ROOT / "python")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}

    def nodes():
        found = []
        for file in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                found += [file.parent.name] * (bytes(tmp_path) in file.read_bytes())
            except OSError:
                continue
        return found

    with subprocess.Popen(
        [sys.executable, "-c", script, tmp_path], env=variables, start_new_session=True, **pipes
    ) as python:
        python.stdout.readline()
        assert len(nodes()) > 3
        os.killpg(python.pid, signal.SIGTERM)
    wait_for("its nodes and folders to go", lambda: not nodes() and not any(tmp_path.iterdir()))


def test_an_ordered_category_of_numbers_is_not_ordered_as_its_numbers_are():
    def ask(query, categories):
        frame = pd.DataFrame({"grade": pd.Categorical([1, 2, 3], categories, ordered=True), "id": [7, 8, 9]})
        return values(baton.sql(query, t=frame))

    for items in "max(grade)", "count_if(grade > 1)", "arg_max(id, grade)", "list(id ORDER BY grade)[1]":
        with pytest.raises(baton.WorkflowError, match="an ordered category"):
            ask(f"SELECT {items} FROM t", [3, 2, 1])
    assert ask("SELECT max(grade) FROM t", [1, 2, 3]) == [3]
    query = "SELECT count(grade) AS n FROM t WHERE grade <> 2 GROUP BY grade ORDER BY n, max(id)"
    assert ask(query, [3, 2, 1]) == [1, 1]
