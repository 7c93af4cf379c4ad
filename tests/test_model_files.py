"""Models as the libraries' own classes save them: each score is theirs, or the refusal says what to settle."""

import json

import lightgbm
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xgboost

LIGHT = {"n_estimators": 15, "n_jobs": 1, "verbose": -1}
EXTREME = {"n_estimators": 15, "n_jobs": 1, "enable_categorical": True}


def claims(seed, label=None, ordered=False):
    """With a `label` for each of the regions 1 to 20, `region` is a category."""
    draw, rows = np.random.default_rng(seed), 2500
    amount = np.where(draw.random(rows) < 0.1, np.nan, draw.lognormal(6, 2, rows))
    frame = pd.DataFrame({"amount": amount, "lines": draw.integers(0, 9, rows), "region": draw.integers(1, 21, rows)})
    is_fraud = frame.amount.isna() * 2 + (frame.lines % 4 == 0) + frame.region % 3 + draw.normal(0, 1, rows) > 2
    if label:
        labels = pd.Index(np.array([label(region) for region in range(1, 21)]))
        frame["region"] = pd.Categorical.from_codes(frame.region - 1, labels, ordered=ordered)
    return frame, is_fraud.astype(int)


class Scorer:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.file, self.count = cluster, folder, folder / "m.json", 0

    def _run(self, rows, options):
        self.count += 1
        table = pa.table({"id": range(len(rows))} | {name: pa.array(np.asarray(rows[name])) for name in rows})
        pq.write_table(table, self.folder / f"{self.count}.parquet")
        features = ", ".join(f'"{name}"' for name in rows)
        workflow = {
            "inputs": {"t": f"{self.count}.parquet"},
            "models": {"m": {"path": self.file.name} | options if options else self.file.name},
            "loop": {"iterations": 1},
            "steps": {"s": f"SELECT id, predict(m, {features}) AS p FROM t"},
            "sinks": {"s": {"from": "s"}},
        }
        (path := self.folder / "w.yaml").write_text(json.dumps(workflow))
        return self.cluster.run(path, self.folder, self.folder / f"out-{self.count}", check=False)

    def gives(self, want, rows, **options):
        done = self._run(rows, options)
        assert done.returncode == 0, done.stderr
        got = pq.read_table(self.folder / f"out-{self.count}/sinks/s")["p"].to_numpy()
        np.testing.assert_array_less(np.abs(got - want), 1e-6 * np.maximum(1, np.abs(want)))

    def refuses(self, words, rows, **options):
        done = self._run(rows, options)
        assert done.returncode != 0 and words in done.stderr, done.stderr


@pytest.fixture
def baton(cluster, tmp_path):
    return Scorer(cluster, tmp_path)


def test_categories_that_the_file_does_not_list_are_not_taken_for_codes(baton):
    stop, rows = xgboost.callback.EarlyStopping(rounds=3, save_best=True), claims(3, int)[0]
    model = xgboost.XGBClassifier(**EXTREME | {"n_estimators": 200}, callbacks=[stop])
    model.fit(*claims(1, int), eval_set=[claims(2, int)], verbose=False).save_model(baton.file)
    baton.refuses("codes: [region]", rows)
    baton.refuses("no feature `area`", rows, codes=["area"])
    for named in ("region", 3):
        baton.gives(model.predict_proba(rows)[:, 1], rows.assign(region=rows.region.cat.codes), codes=[named])


def test_a_negative_code_is_no_category_of_xgboost(baton):
    frame, label = claims(1)
    model = xgboost.XGBClassifier(**EXTREME, feature_types=["q", "c", "q"]).fit(frame.to_numpy(), label)
    model.save_model(baton.file)
    rows = frame.assign(lines=frame.lines - 0.5)
    baton.gives(model.predict_proba(rows.to_numpy())[:, 1], rows, codes=[2])


@pytest.mark.parametrize("per_round", [1, 2])
def test_the_workflow_says_whether_rounds_after_the_best_count(baton, per_round):
    options, rows = {"n_estimators": 200, "early_stopping_rounds": 3, "num_parallel_tree": per_round}, claims(3)[0]
    model = xgboost.XGBClassifier(**EXTREME | options).fit(*claims(1), eval_set=[claims(2)], verbose=False)
    model.save_model(baton.file)
    baton.gives(model.predict_proba(rows)[:, 1], rows, rounds="best")

    further = xgboost.train({"nthread": 1}, xgboost.DMatrix(*claims(4)), 5, xgb_model=baton.file)
    further.save_model(baton.file)
    baton.refuses("rounds: all", rows)
    baton.gives(further.predict(xgboost.DMatrix(rows)), rows, rounds="all")
    baton.gives(model.predict_proba(rows)[:, 1], rows, rounds="best")


@pytest.mark.parametrize("categorical", [["lines"], "auto"])
def test_an_ordered_categorys_labels_go_to_no_other_feature(baton, categorical):
    rows = claims(3, int, ordered=True)[0]
    model = lightgbm.LGBMClassifier(**LIGHT).fit(*claims(1, int, ordered=True), categorical_feature=categorical)
    model.booster_.save_model(baton.file)
    baton.refuses("categories: [", rows)
    baton.gives(model.predict_proba(rows)[:, 1], rows, categories=["region"])


def test_a_number_is_not_the_code_of_a_text_unless_the_workflow_says_so(baton):
    model, rows = lightgbm.LGBMClassifier(**LIGHT).fit(*claims(1, str)), claims(3, str)[0]
    model.booster_.save_model(baton.file)
    baton.refuses("takes a text as feature 3", rows.assign(region=rows.region.astype(int)))
    baton.gives(model.predict_proba(rows)[:, 1], rows)
    baton.gives(model.predict_proba(rows)[:, 1], rows.assign(region=rows.region.cat.codes), codes=["region"])


def test_a_missing_value_that_the_file_names_is_missing(baton):
    (frame, label), rows = claims(1), claims(3)[0].fillna(-999)
    frame.loc[frame.lines == 1, "amount"] *= -1000
    model = xgboost.XGBClassifier(**EXTREME, missing=-999).fit(frame.fillna(-999), label)
    # As the classes before version 2 save it.
    model.get_booster().set_attr(scikit_learn='{"base_score": NaN, "missing": -999, "_estimator_type": "classifier"}')
    model.get_booster().save_model(baton.file)
    baton.gives(model.predict_proba(rows)[:, 1], rows)


@pytest.mark.parametrize(
    ("library", "label"),
    [
        ("lightgbm", lambda region: np.float32(region * 0.07)),
        ("lightgbm", lambda region: 202_401_150_000_000_000 + region),
        ("xgboost", lambda region: 202_401_150_000_000_000 + region),
    ],
    ids=["fractions", "long ids", "long ids in xgboost"],
)
def test_categories_stay_exact(baton, library, label):
    model = lightgbm.LGBMClassifier(**LIGHT) if library == "lightgbm" else xgboost.XGBClassifier(**EXTREME)
    rows = claims(3, label)[0]
    getattr(model.fit(*claims(1, label)), "booster_", model).save_model(baton.file)
    baton.gives(model.predict_proba(rows)[:, 1], rows, **{"categories": ["region"]} if library == "lightgbm" else {})


def test_categories_that_are_one_real_are_not_looked_up_as_one(baton):
    def label(region):
        return 1 + region * 1e-9

    model, rows = lightgbm.LGBMClassifier(**LIGHT).fit(*claims(1, label)), claims(3, label)[0]
    model.booster_.save_model(baton.file)
    baton.gives(model.predict_proba(rows)[:, 1], rows, categories=["region"])
    baton.refuses("a REAL cannot tell apart", rows.astype({"region": "float32"}), categories=["region"])


def test_a_lightgbm_file_that_is_cut_off_anywhere_after_its_trees_is_refused(baton):
    whole, rows = lightgbm.LGBMClassifier(**LIGHT).fit(*claims(1, int)).booster_.model_to_string(), claims(3, int)[0]
    for end, words in [
        ("feature_imp", "cut off"),
        ("[seed", "cut off"),
        ("\npandas_", "codes"),
        ("_categorical:", "cut"),
    ]:
        baton.file.write_text(whole[: whole.rindex(end)])
        baton.refuses(words, rows)


def test_a_binary_dataset_has_forgotten_its_categories(baton):
    lightgbm.Dataset(*claims(1, int), params={"verbose": -1}).save_binary(baton.folder / "claims.bin")
    model = lightgbm.train({"verbose": -1, "num_threads": 1}, lightgbm.Dataset(baton.folder / "claims.bin"), 5)
    model.save_model(baton.file)
    baton.refuses("codes: [region]", claims(3, int)[0])


@pytest.mark.parametrize("options", [{"booster": "dart", "rate_drop": 0.1}, {}, {"objective": "reg:tweedie"}])
def test_large_amounts_are_the_regressors_own(baton, options):
    (frame, label), rows = claims(1), claims(3)[0]
    model = xgboost.XGBRegressor(**EXTREME | {"n_estimators": 60}, **options).fit(frame, frame.amount.fillna(0) * label)
    model.save_model(baton.file)
    baton.gives(model.predict(rows), rows)


def test_a_name_may_have_any_space_or_word(baton):
    frame, label = claims(1)
    rows = frame.rename(columns={"amount": "amount\u00a0EUR\u3000", "lines": "NaN Infinity"})
    for model in (lightgbm.LGBMClassifier(**LIGHT), xgboost.XGBClassifier(**EXTREME)):
        getattr(model.fit(rows, label), "booster_", model).save_model(baton.file)
        baton.gives(model.predict_proba(rows)[:, 1], rows)


def test_a_threshold_may_be_infinite(baton):
    frame, label = claims(1)
    rows = frame.assign(amount=np.nan_to_num((frame.amount / frame.lines).astype("float32"), nan=np.nan))
    model = xgboost.XGBClassifier(**EXTREME).fit(rows, label)
    model.save_model(baton.file)
    assert "Infinity" in baton.file.read_text()
    baton.gives(model.predict_proba(rows)[:, 1], rows)


def test_a_booster_uses_all_rounds_unless_the_workflow_says_otherwise(baton):
    held_out, rows = [(xgboost.DMatrix(*claims(2)), "held_out")], claims(3)[0]
    model = xgboost.train({"nthread": 1}, xgboost.DMatrix(*claims(1)), 200, evals=held_out, early_stopping_rounds=3)
    model.save_model(baton.file)
    baton.gives(model.predict(xgboost.DMatrix(rows)), rows)
    baton.gives(model[: model.best_iteration + 1].predict(xgboost.DMatrix(rows)), rows, rounds="best")


@pytest.mark.parametrize("regions", [[1, 2, 3, 4, 5], [7]])
def test_a_category_that_training_saw_in_part_is_not_paired_by_a_guess(baton, regions):
    frame, label = claims(1, int)
    rows, label = frame[kept := frame.region.isin(regions)], label[kept]
    model = lightgbm.LGBMClassifier(**LIGHT).fit(rows, label, categorical_feature=["lines"])
    model.booster_.save_model(baton.file)
    baton.refuses("categories: [", rows)
    baton.gives(model.predict_proba(rows)[:, 1], rows, categories=["region"])


@pytest.mark.parametrize("regions", [[1, 2], [1, 2, 3, 4, 5]])
def test_nor_where_plain_integers_run_to_its_last_code(baton, regions):
    frame, label = claims(1, int, ordered=True)
    frame["lines"] = np.arange(len(frame)) % 20
    rows, label = frame[kept := frame.region.isin(regions)], (label | (frame.lines < 3))[kept]
    model = lightgbm.LGBMClassifier(**LIGHT, min_data_in_bin=1).fit(rows, label, categorical_feature=["lines"])
    model.booster_.save_model(baton.file)
    baton.refuses("categories: [", rows)
    baton.gives(model.predict_proba(rows)[:, 1], rows, categories=["region"])


def test_a_list_of_numbers_needs_no_option_if_only_one_feature_can_have_it(baton):
    frame, label = claims(1, int)
    rows = frame.assign(lines=frame.lines > 4)
    model = lightgbm.LGBMClassifier(**LIGHT).fit(rows, label)
    model.booster_.save_model(baton.file)
    baton.gives(model.predict_proba(rows)[:, 1], rows)
    baton.refuses("categories: [region]", rows.astype({"lines": int}))


def test_a_boolean_beside_a_list_of_numbers_rounds_no_other_feature(baton):
    frame, _ = claims(1, int)
    rows = frame.assign(amount=frame.lines + 2.0**40, lines=frame.lines > 4)
    model = lightgbm.LGBMRegressor(**LIGHT).fit(rows, frame.lines + frame.region.astype(int))
    model.booster_.save_model(baton.file)
    baton.gives(model.predict(rows), rows)
