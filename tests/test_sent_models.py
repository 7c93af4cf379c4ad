"""Models that are sent with a submission, by Python, the command and HTTP."""

import base64
import gzip
import json
import os
import random

import lightgbm
import numpy as np
import pandas as pd
import pytest
import xgboost

import baton
from faults.fleet import Fleet, kill, start
from harness import BATON, Cluster
from harness.secured import SecuredCluster, request

DRAW = np.random.default_rng(1)
ROWS = pd.DataFrame(
    {
        "id": range(1500),
        "Paid Amount": np.where(DRAW.random(1500) < 0.1, np.nan, DRAW.lognormal(5, 2, 1500)),
        "lines": DRAW.choice([-999, 1, 2, 3, 4], 1500),
        "channel": pd.Categorical(DRAW.choice(["web", "phone", "agent"], 1500)),
    }
)
X = ROWS[["channel", "lines", "Paid Amount"]]
SIGNAL = X["Paid Amount"].isna() + X.lines % 3 + (X.channel == "web") + DRAW.normal(0, 0.5, 1500)
Y, KIND = (SIGNAL > 1.5).astype(int), SIGNAL.clip(0, 2).astype(int)
LIGHT = {"n_jobs": 1, "verbose": -1}


@pytest.fixture(autouse=True)
def command_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)


def scoring(score="predict(gbm)", **more):
    steps = {"s": f"SELECT id, {score} AS p FROM t"}
    sinks = {"s": {"from": "s", "order_by": "id"}}
    return {"inputs": {"t": "t.parquet"}, "loop": {"iterations": 3}, "steps": steps, "sinks": sinks} | more


def trained(rounds):
    return lightgbm.LGBMClassifier(n_estimators=rounds, **LIGHT).fit(X, Y).booster_


def assert_gives(run, want):
    run.wait(progress=False)
    np.testing.assert_allclose(run.results("s", "newest").to_arrow()["p"].to_pylist(), want, rtol=0, atol=1e-6)


@pytest.fixture
def data(tmp_path):
    ROWS.to_parquet(tmp_path / "t.parquet")
    return tmp_path


def test_a_model_in_memory_predicts_as_it_does_there_beside_a_data_frame(cluster, tmp_path):
    extreme = {"n_estimators": 30, "n_jobs": 1, "enable_categorical": True, "missing": -999, "early_stopping_rounds": 2}
    stopped = xgboost.XGBClassifier(**extreme).fit(X[:700], KIND[:700], eval_set=[(X[700:], KIND[700:])], verbose=False)
    light = lightgbm.LGBMClassifier(n_estimators=5, **LIGHT).fit(X, KIND)
    assert stopped.best_iteration + 1 < stopped.get_booster().num_boosted_rounds()
    stopped.save_model(tmp_path / "m.json")
    loaded, attributes = xgboost.Booster(model_file=tmp_path / "m.json"), stopped.get_booster().attributes()
    client = baton.Cluster(cluster.file, staging=tmp_path)
    for model, want in [
        (stopped, stopped.predict_proba(X)),
        (loaded, loaded.predict(xgboost.DMatrix(X, enable_categorical=True))),
        (light, light.predict_proba(X)),
        (light.booster_.model_to_string().encode(), light.predict_proba(X)),
    ]:
        assert_gives(client.submit(scoring("predict_all(gbm)"), {"t.parquet": ROWS}, models={"gbm": model}), want)
    assert stopped.get_booster().attributes() == attributes


def test_forks_sweeps_previews_and_backups_keep_a_sent_model(data, tmp_path):
    one, two, filed = trained(3), trained(9), trained(1)
    filed.save_model(data / "m.txt")
    workflow = scoring("$k * predict(gbm)", models={"gbm": "m.txt"}, params={"k": 1})
    with Cluster(tmp_path / "old", 2) as old:
        client = baton.Cluster(old.file)
        run = client.submit(workflow, data, models={"gbm": one}, id="run")
        assert_gives(run, one.predict(X))
        assert client.submit(workflow, data, models={"gbm": one}, id="run").id == "run"
        for others in ({"gbm": two}, None):
            with pytest.raises(baton.BatonError, match="is taken"):
                client.submit(workflow, data, models=others, id="run")
        assert run.preview("s", 2, where="id = 7").to_arrow()["p"][0].as_py() == pytest.approx(one.predict(X)[7])
        assert_gives(run.fork(1, params={"k": 2}), 2 * one.predict(X))
        assert_gives(from_file := run.fork(1, refresh=["gbm"]), filed.predict(X))
        assert_gives(other := from_file.fork(2, models={"gbm": two}, id="other"), two.predict(X))
        shown = [it.show().inputs[1] for it in (run, other)]
        assert [it.path for it in shown] == ["sent:gbm"] * 2 and shown[0].digest != shown[1].digest
        with pytest.raises(baton.BatonError, match="--refresh gbm"):
            run.fork(1, workflow=workflow | {"models": {"gbm": "new.txt"}})
        for params, swept in client.sweep(workflow, data, {"k": [1, 2, 3]}, models={"gbm": two}):
            assert_gives(swept, params["k"] * two.predict(X))
        old.command("backup", "--to", tmp_path / "backups")
    with Cluster(tmp_path / "new", 2) as new:
        new.command("restore", "--from", tmp_path / "backups")
        assert_gives(baton.Cluster(new.file).run("run").fork(2, params={"k": 3}), 3 * one.predict(X))


def test_a_sent_model_outlasts_its_file_a_refresh_and_the_death_of_every_worker(data, tmp_path):
    (model := trained(5)).save_model(file := tmp_path / "mine.txt")
    (data / "ticks/1").mkdir(parents=True)
    (data / "ticks/1/0.csv").write_text("one\n1\n")
    (data / "ticks/1/_SUCCESS").touch()
    ticks = {"path": "ticks/{iteration}/", "columns": {"one": "BIGINT"}}
    workflow = scoring(inputs={"t": {"path": "t.parquet", "refresh": 1}, "ticks": ticks})
    workflow["steps"]["s"] += ", ticks"
    (tmp_path / "w.yaml").write_text(json.dumps(workflow))
    with Fleet(tmp_path / "fleet", 3, members=1) as fleet:
        run = fleet.submit(tmp_path / "w.yaml", data, "--model", f"gbm={file}")
        fleet.wait_for_version(run, 1)
        file.unlink()
        kill(fleet.workers)
        for batch in "23":
            (data / "ticks" / batch).symlink_to("1")
        start(fleet.workers)
        fleet.command("results", run, "--out", tmp_path / "out", "--follow")
    np.testing.assert_allclose(pd.read_parquet(tmp_path / "out/sinks/s").p, np.tile(model.predict(X), 3), atol=1e-6)


def test_a_model_over_http_is_in_no_log_and_no_other_run(tmp_path):
    model = trained(4)
    # What follows the trees is not read, and makes the request larger than one without models may be.
    text = model.model_to_string().replace("\nfeature_importances:", "\n" * 3_000_000 + "feature_importances:").encode()
    with SecuredCluster(tmp_path, 2) as cluster:
        ROWS.to_parquet(cluster.data / "t.parquet")
        ann, bob = cluster.token("ann"), cluster.token("bob")

        def submit(id, models, token=ann):
            body = {"id": id, "workflow": json.dumps(scoring()), "data": str(cluster.data), "models": models}
            return cluster.request("POST", "/v1/runs", token, body)

        for id, contents in ("plain", text), ("packed", gzip.compress(text)):
            assert submit(id, {"gbm": base64.b64encode(contents).decode()}).status == 200
            cluster.command("results", id, "--out", tmp_path / id, "--follow")
            np.testing.assert_allclose(pd.read_parquet(tmp_path / id / "sinks/s").p[:1500], model.predict(X), atol=1e-6)
        for models, words in [
            ({}, "there is no `gbm`"),
            ({"gbm": "?"}, "not in Base64"),
            ({"gbm": base64.b64encode(gzip.compress(text)[:-20]).decode()}, "damaged or cut off"),
            ({"gbm": base64.b64encode(gzip.compress(bytes(65 << 20), 1)).decode()}, "over 64 MiB"),
            ({f"m{number}": "" for number in range(65)}, "at most 64 models"),
        ]:
            answer = submit("bobs", models, bob)
            assert 400 <= answer.status < 500 and words in str(answer.json), answer.json
        assert base64.b64encode(text[:60]).decode() not in cluster.logs()


def test_what_cannot_be_sent_is_refused_by_name(cluster, data):
    model, client = trained(1), baton.Cluster(cluster.file)
    model.save_model(data / "m.txt")
    for models, listed, words in [
        ({"gmb": model}, {"gbm": "m.txt"}, "`gmb` is sent, and no query calls it"),
        ({"GBM": model}, {}, "`GBM` that is sent needs a name in lower case"),
        ({"gbm": model, "t": model}, {}, "`t` that is sent needs a name"),
        ({"gbm": model, "s": model}, {}, "`s` is already the name"),
        ({}, {"gbm": {"rounds": "all"}}, "--model gbm=FILE"),
        ({"gbm": data / "t.parquet"}, {}, "model `gbm`: .*is not a LightGBM model"),
        ({"gbm": data / "gone.txt"}, {}, "cannot read .*gone.txt"),
        ({"gbm": ROWS}, {}, "`gbm`: it is a DataFrame"),
        ({"gbm": xgboost.XGBClassifier()}, {}, "cannot send the model `gbm`"),
        ({"gbm": lightgbm.LGBMClassifier()}, {}, "cannot send the model `gbm`"),
        ({"gbm": random.Random(1).randbytes(9 << 20)}, {}, "over 8 MiB once compressed"),
    ]:
        for send in baton.check, client.submit:
            with pytest.raises(baton.BatonError, match=words):
                send(scoring(models=listed), data, models=models)
    assert "predict" in baton.explain(scoring(models={"gbm": None}), data, models={"gbm": model})
    run = client.submit(scoring(), data, models={"gbm": model})
    run.wait(progress=False)
    with pytest.raises(baton.BatonError, match="`gbm` was sent, and has no path"):
        run.fork(1, refresh=["gbm"])


def test_a_query_takes_models(data, cluster):
    one, two, client = trained(3), trained(6), baton.Cluster(cluster.file)
    one.save_model(data / "one.txt")
    query, filed = "SELECT predict(gbm) AS p FROM t ORDER BY id", scoring(models={"gbm": "one.txt"})
    of_step = "SELECT p FROM s ORDER BY id"
    for rows, model in [
        (baton.sql(query, models={"gbm": one}, t=ROWS), one),
        (client.sql(query, models={"gbm": two, "spare": one}, t=ROWS), two),
        (client.sql(of_step, data, workflow=filed), one),
        (client.sql(of_step, data, workflow=filed, models={"gbm": two}), two),
        (client.sql(of_step, data, workflow=scoring(), models={"gbm": two}), two),
    ]:
        np.testing.assert_allclose(rows.to_pandas().p, model.predict(X), atol=1e-6)
    assert len(client.sql("SELECT id FROM t", data, workflow=scoring(), models={"gbm": two}).to_arrow()) == len(ROWS)
    for models, words in ({"gmb": two}, "no query calls it"), ({"gbm": b"tree"}, "damaged or cut off"):
        with pytest.raises(baton.BatonError, match=words):
            client.sql(of_step, data, workflow=filed, models=models)

    # It is larger than most requests may be.
    text = base64.b64encode(one.model_to_string().encode() + b"\n" * (2 << 20)).decode()
    body = {"sql": "SELECT max(predict(gbm)) AS p FROM 't.parquet'", "data": str(data), "models": {"gbm": text}}
    answer = request(cluster.nodes("worker")[0]["address"], "POST", "/v1/queries", body=body)
    assert answer.status == 200 and f"{one.predict(X).max():.12f}"[:10] in answer.content.decode(), answer.content


def test_forks_of_a_restricted_run_with_a_sent_model_are_restricted(tmp_path):
    (tmp_path / "data/siu").mkdir(parents=True)
    ROWS.to_parquet(tmp_path / "data/siu/t.parquet")
    one, two = trained(3), trained(6)
    with SecuredCluster(tmp_path, 2, "--restrict-data", f"{tmp_path}/data/siu=siu") as cluster:
        ann = baton.Cluster(cluster.file, token=cluster.token("ann", "--groups", "siu"))
        bob = cluster.token("bob")
        run = ann.submit(scoring(inputs={"t": "siu/t.parquet"}), cluster.data, models={"gbm": one}, id="run")
        assert_gives(run, one.predict(X))
        assert_gives(run.fork(1, id="same"), one.predict(X))
        assert_gives(run.fork(1, id="other", models={"gbm": two}), two.predict(X))
        for id in "run", "same", "other":
            assert cluster.request("GET", f"/v1/runs/{id}", bob).status == 403
            assert cluster.request("POST", f"/v1/runs/{id}/fork", bob, {"id": "bobs", "version": 2}).status == 403
