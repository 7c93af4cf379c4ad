"""`contributions` and `top_reasons`, against LightGBM's and XGBoost's own, and as `why` and the console show them."""

import json
import os
import re

import lightgbm
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import xgboost
import yaml
from playwright.sync_api import expect

import baton as client
import oracle
from harness import BATON, Cluster, baton
from harness.browser import address, cells
from test_models import FEATURES, claims, with_lightgbm, with_xgboost, workflow

pytest_plugins = ["harness.browser"]

NAMES = FEATURES.split(", ")
ROWS = claims(701, 2)[0]


@pytest.fixture(autouse=True)
def rows(tmp_path, monkeypatch):
    ROWS.assign(id=range(len(ROWS)), region=ROWS.region.astype(int)).to_parquet(tmp_path / "t.parquet")
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)


def of_lightgbm(path, **options):
    return with_lightgbm(path, **options)(ROWS, pred_contrib=True, num_threads=1)


def of_xgboost(path, **options):
    with_xgboost(path, **options)
    model = xgboost.Booster({"nthread": 1}, model_file=bytearray(path.read_bytes()))
    return model.predict(xgboost.DMatrix(ROWS, enable_categorical=True), pred_contribs=True).reshape(len(ROWS), -1)


def column(out, sink):
    return pq.read_table(out / "sinks" / sink)["p"].to_pylist()


def assert_close(got, want, what=""):
    np.testing.assert_array_less(abs(np.array(got) - want), 1e-6 * np.maximum(1, abs(want)), str(what))


LIGHTGBM = [
    {},
    {"objective": "poisson", "zero_as_missing": True},
    {"use_missing": False, "boosting": "dart"},
    {"boosting": "rf", "bagging_fraction": 0.5, "bagging_freq": 1},
    {"num_leaves": 600, "min_data_in_leaf": 1, "objective": "regression", "rounds": 3},
    {"objective": "multiclass", "num_class": 4},
    {"objective": "multiclassova", "num_class": 3, "data_sample_strategy": "goss"},
    {"min_data_in_leaf": 4000},
]
XGBOOST = [
    {},
    {"objective": "count:poisson", "max_cat_to_onehot": 10},
    {"booster": "dart", "rate_drop": 0.3},
    {"num_parallel_tree": 3, "subsample": 0.5, "objective": "reg:absoluteerror"},
    {"max_depth": 14, "gamma": 0.5, "tree_method": "approx"},
    {"objective": "multi:softprob", "num_class": 3},
    {"objective": "reg:quantileerror", "quantile_alpha": [0.1, 0.9]},
    {"gamma": 1e9},
]


@pytest.mark.parametrize(("train", "kinds"), [(of_lightgbm, LIGHTGBM), (of_xgboost, XGBOOST)])
def test_contributions_are_the_librarys_own_and_the_same_bits_everywhere(train, kinds, cluster, tmp_path):
    wanted = {f"m{n}": train(tmp_path / f"m{n}", **options) for n, options in enumerate(kinds)}
    steps = {f"of_{name}": f"SELECT id, contributions({name}) AS p FROM t" for name in wanted}
    steps["alone"] = f"SELECT id, contributions(m0, {FEATURES}) AS p FROM t WHERE id = 613"
    models = {name: {"path": name} for name in wanted}
    if train is of_lightgbm:
        models[f"m{len(kinds) - 1}"]["categories"] = ["channel", "region"]
    cluster.run(file := workflow(tmp_path, steps, models), tmp_path, out := tmp_path / "out")
    for (name, want), options in zip(wanted.items(), kinds, strict=True):
        assert_close(column(out, f"of_{name}"), want, options)
    assert column(out, "alone") == [column(out, "of_m0")[613]]
    for level in ("baseline", "avx2"):
        with Cluster(tmp_path / f"cluster-{level}", 2, BATON_SIMD=level) as other:
            other.run(file, tmp_path, tmp_path / level)
        assert all(column(tmp_path / level, step) == column(out, step) for step in steps)


def test_long_paths_many_trees_and_early_stopping(cluster):
    draw = np.random.default_rng(3)
    # Each rare flag is split off in turn, so one path has dozens of features.
    flags = pd.DataFrame(draw.random((3000, 60)) < 0.01, columns=[f"f{n}" for n in range(60)]).astype(float)
    chain = lightgbm.LGBMRegressor(n_estimators=2, num_leaves=60, min_child_samples=1, n_jobs=1, verbose=-1)
    chain.fit(flags, flags @ draw.normal(0, 1, 60) + 4 * flags.f1 * flags.f2)
    assert max(tree.node_depth.max() for _, tree in chain.booster_.trees_to_dataframe().groupby("tree_index")) > 20
    frame, label = claims(2000, 1)
    many = xgboost.XGBClassifier(n_estimators=400, max_depth=4, n_jobs=1, enable_categorical=True).fit(frame, label)
    stopped = xgboost.XGBClassifier(early_stopping_rounds=3, n_jobs=1, enable_categorical=True)
    stopped.fit(frame[:1500], label[:1500], eval_set=[(frame[1500:], label[1500:])], verbose=False)
    matrix, best = xgboost.DMatrix(ROWS[:200], enable_categorical=True), (0, stopped.best_iteration + 1)
    for model, table, want in [
        (chain, flags[:200], chain.predict(flags[:200], pred_contrib=True)),
        (many, ROWS[:200], many.get_booster().predict(matrix, pred_contribs=True)),
        (stopped, ROWS[:200], stopped.get_booster().predict(matrix, pred_contribs=True, iteration_range=best)),
    ]:
        query = "SELECT contributions(m) AS p FROM t ORDER BY id"
        got = client.Cluster(cluster.file).sql(query, models={"m": model}, t=table.assign(id=range(200)))
        assert_close(got.to_arrow()["p"].to_pylist(), want)


def greatest(contributions, count):
    order = np.argsort(-np.array(contributions[: len(NAMES)]), kind="stable")[:count]
    return [{"feature": NAMES[at], "contribution": contributions[at]} for at in order]


def test_top_reasons_are_the_greatest_contributions(run_every_way, tmp_path):
    of_lightgbm(tmp_path / "one", num_leaves=3, rounds=2)
    of_xgboost(tmp_path / "kinds", objective="multi:softprob", num_class=3)
    calls = {
        "whole": "contributions(one)",
        "three": "top_reasons(one, $k)",
        "too_many": f"top_reasons(one, 100, {FEATURES})",
        "first": "top_reasons(one, 1)[1].feature",
        "classes": "contributions(kinds)",
        "chances": "predict_all(kinds)",
        "of_class": "top_reasons(kinds, 2)",
    }
    steps = {name: f"SELECT id, {call} AS p FROM t" for name, call in calls.items()}
    steps["counted"] = (
        "SELECT r.feature AS id, count(*) AS p FROM (SELECT unnest(top_reasons(one, 1)) AS r FROM t) GROUP BY ALL"
    )
    out = run_every_way(workflow(tmp_path, steps, {"one": "one", "kinds": "kinds"}, params={"k": 3}), tmp_path)
    whole = column(out, "whole")
    assert whole[0].count(0) > 1, "some are equal"
    assert column(out, "three") == [greatest(row, 3) for row in whole]
    assert column(out, "too_many") == [greatest(row, 6) for row in whole]
    assert column(out, "first") == [greatest(row, 1)[0]["feature"] for row in whole]
    assert column(out, "counted") == list(pd.Series(column(out, "first")).value_counts().sort_index())
    likeliest = np.argmax(column(out, "chances"), axis=1)
    assert len(set(likeliest)) == 3
    want = [greatest(row[7 * kind :], 2) for row, kind in zip(column(out, "classes"), likeliest, strict=True)]
    assert column(out, "of_class") == want


QUEUES = {
    "kept": "SELECT * FROM s WHERE risk > 0.6",
    "top": "SELECT id, reasons, whole FROM s ORDER BY risk DESC LIMIT 20 OFFSET 3",
    "tied": "SELECT reasons, id FROM s ORDER BY is_new LIMIT 20",
    "by_reasons": "SELECT id, reasons FROM s ORDER BY reasons[1].contribution LIMIT 20",
    "of_each": "SELECT reasons, id FROM s QUALIFY row_number() OVER (PARTITION BY channel ORDER BY items) <= 4",
    "third": "SELECT reasons, id FROM s QUALIFY row_number() OVER (PARTITION BY channel ORDER BY risk) = 3",
    "judged": "SELECT id, reasons, c FROM s JOIN k ON items > c ORDER BY risk * c, id LIMIT 9",
    "second": "SELECT id, reasons FROM k JOIN s ON c = items WHERE risk > 0.3 ORDER BY id LIMIT 9",
    "padded": "SELECT c AS id, reasons FROM k LEFT JOIN s ON c = items + 9 WHERE c + coalesce(id, 0) < 99",
    "among": "SELECT id, whole FROM s WHERE id IN (SELECT id * 3 FROM t) AND id NOT IN (SELECT c FROM k)",
    "read": "SELECT id, reasons, whole[1] AS first FROM s WHERE reasons[1].feature = 'age' AND risk > 0.2",
    "paired": "SELECT a.id, a.reasons, b.whole FROM s a JOIN s b ON a.id = b.id + 1 ORDER BY a.id LIMIT 7",
}


def test_reasons_are_the_same_if_they_are_computed_late(run_every_way, tmp_path):
    of_lightgbm(tmp_path / "gbm", num_leaves=8, rounds=4, learning_rate=0.7)
    file = workflow(tmp_path, QUEUES, {"gbm": "gbm"}, loop={"iterations": 2})
    sections = yaml.safe_load(file.read_text())
    calls = "predict(gbm) AS risk, top_reasons(gbm, 2) AS reasons, contributions(gbm) AS whole"
    sections["steps"]["s"] = f"SELECT *, {calls} FROM t"
    sections["state"] = {"k": {"start": "SELECT value AS c FROM range(1, 4)", "next": "SELECT c + 1 FROM k"}}
    file.write_text(json.dumps(sections))
    late = run_every_way(file, tmp_path)
    with Cluster(tmp_path / "cluster", 2, BATON_DISABLED_RULES="compute-reasons-late") as cluster:
        cluster.run(file, tmp_path, tmp_path / "early")
    oracle.compare(late, tmp_path / "early", exact=True)
    assert not [name for name in QUEUES if not pq.read_table(late / "sinks" / name).num_rows]


def test_what_has_no_reasons_is_refused(tmp_path):
    of_lightgbm(tmp_path / "one", rounds=2)
    of_xgboost(tmp_path / "two", objective="reg:quantileerror", quantile_alpha=[0.1, 0.9])
    text = (tmp_path / "one").read_text()
    (tmp_path / "bare").write_text(re.sub(r"leaf_count=.*\n", "", text))
    (tmp_path / "negative").write_text(text.replace("leaf_count=", "leaf_count=-"))
    refused = {
        **{f"top_reasons(one{rest})": "a whole number from 1" for rest in ["", ", 0", ", -1", ", 1.5", ", NULL"]},
        **{f"top_reasons(one, {rest})": "a whole number from 1" for rest in ["items", "'3'", FEATURES]},
        "top_reasons(one, 3, amount)": "has 6 features, and is given 1",
        "top_reasons(two, 3)": "2 outputs that are not classes",
        "contributions(bare)": "how its training rows were divided",
        "top_reasons(negative, 1)": "how its training rows were divided",
        "predict(bare)": None,
    }
    steps = {f"s{n}": f"SELECT id, {call} AS p FROM t" for n, call in enumerate(refused)}
    file = workflow(tmp_path, steps, {name: name for name in ("one", "two", "bare", "negative")})
    said = baton("check", file, "--data", tmp_path, check=False).stderr
    for step, words in zip(steps, refused.values(), strict=True):
        assert re.search(f"step `{step}`: .*{words}", said) if words else f"`{step}`" not in said, (step, said)


def test_wide_contributions_are_computed_for_fewer_rows_at_once(cluster):
    draw = np.random.default_rng(5)
    frame = pd.DataFrame(draw.random((3000, 99)), columns=[f"f{n}" for n in range(99)])
    model = lightgbm.LGBMClassifier(n_estimators=1, num_leaves=3, n_jobs=1, verbose=-1).fit(frame, np.arange(3000) % 40)
    query = "SELECT contributions(m)[$at] AS p FROM t ORDER BY id"
    want = model.predict(frame, pred_contrib=True)
    at = want.std(axis=0).argmax()
    got = client.Cluster(cluster.file).sql(
        query.replace("$at", str(at + 1)), models={"m": model}, t=frame.assign(id=range(3000))
    )
    assert_close(got.to_arrow()["p"].to_pylist(), want[:, at])


def test_why_and_the_console_show_the_reasons_of_a_flagged_claim(page, cluster, tmp_path):
    want = of_lightgbm(tmp_path / "gbm")
    query = "SELECT id, items, is_new, top_reasons(gbm, 6) AS reasons FROM t ORDER BY predict(gbm) DESC, id LIMIT 5"
    run = cluster.submit(workflow(tmp_path, {"queue": query}, {"gbm": "gbm"}), tmp_path)
    cluster.command("results", run, "--out", tmp_path / "out", "--follow")
    id = pq.read_table(tmp_path / "out/sinks/queue")["id"][0].as_py()
    values = {"items": [str(ROWS["items"][id])], "is_new": [json.dumps(bool(ROWS.is_new[id]))]}
    reasons = [(it["feature"], pytest.approx(it["contribution"], 0.01, 1e-6)) for it in greatest(want[id], 6)]

    said = cluster.command("why", run, "queue", id).stdout
    lines = [line.split() for line in said.split("reasons, in version 1:\n")[1].splitlines()[1:]]
    assert [(name, float(number)) for name, number, *_ in lines] == reasons
    assert all(rest == values.get(name, []) for name, _, *rest in lines)
    assert (brief := ", ".join(f"{name} {number}" for name, number, *_ in lines)) in said

    page.goto(address(cluster, f"runs/{run}/queue"))
    expect(page.locator("tr.clickable").first).to_contain_text(brief)
    page.locator("tr.clickable").first.click()
    expect(page.locator("aside svg.reason")).to_have_count(6)
    assert cells(page.locator("aside tbody tr")) == [[name, *rest, number] for name, number, *rest in lines]
