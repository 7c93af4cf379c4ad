"""Files that skl2onnx and CatBoost export, against ONNX Runtime, on scikit-learn's bundled data sets."""

import json
import os
import random
import subprocess
import warnings

import catboost
import numpy as np
import onnx
import onnxruntime
import pandas as pd
import pytest
from onnx import TensorProto, helper, numpy_helper
from skl2onnx import to_onnx
from sklearn import datasets, decomposition, ensemble, impute, linear_model, neural_network, svm, tree
from sklearn import preprocessing as pre
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.pipeline import make_pipeline

import baton
from faults.fleet import Fleet, kill
from harness import BATON

CANCER, MALIGNANT = datasets.load_breast_cancer(return_X_y=True)
DIGITS, DIGIT = datasets.load_digits(return_X_y=True)
DIABETES, PROGRESS = datasets.load_diabetes(return_X_y=True, scaled=False)
WINE, GROWER = datasets.load_wine(return_X_y=True)
HOLES = np.where(np.random.default_rng(1).random(CANCER.shape) < 0.1, np.nan, CANCER)
PATIENTS = pd.DataFrame(
    {
        "Body Mass": np.where(np.arange(442) % 9, DIABETES[:, 2], np.nan).astype("f4"),
        "pressure": DIABETES[:, 3],
        "age": DIABETES[:, 0].astype("i8"),
        "sex": pd.Series(np.where(DIABETES[:, 1] == 1, "é", "m"), dtype=object),
        "band": pd.Series([f"b{it:.0f}" for it in DIABETES[:, 4]], dtype=object),
        "sugar": pd.Series(np.select([DIABETES[:, 9] < 85, DIABETES[:, 9] < 98], ["low", ""], "high"), dtype=object),
    }
)


@pytest.fixture(autouse=True)
def command_on_the_path(monkeypatch):
    monkeypatch.setenv("PATH", str(BATON.parent), prepend=os.pathsep)


def exported(estimator, rows, labels=None):
    """It is trained on two thirds of the rows."""
    taught = np.arange(len(rows)) % 3 > 0
    if not isinstance(estimator, catboost.CatBoost):
        estimator.set_params(**{name: 0 for name in estimator.get_params() if name.endswith("random_state")})
    with warnings.catch_warnings(action="ignore"):
        estimator.fit(rows[taught], None if labels is None else labels[taught])
        if isinstance(estimator, catboost.CatBoost):
            return onnx.load_from_string(baton._models._contents(estimator))
        # ONNX Runtime has no ZipMap of doubles.
        options = {"zipmap": False} if isinstance(rows, np.ndarray) and rows.dtype == "f8" else None
        return to_onnx(estimator, rows[:1], options=options, target_opset={"": 18, "ai.onnx.ml": 3})


def boosted(kind, **options):
    return kind(**{"iterations": 40, "verbose": 0, "thread_count": 1, "allow_writing_files": False} | options)


def in_runtime(model, rows):
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 3
    session = onnxruntime.InferenceSession(model.SerializeToString(), options)
    given = {
        it.name: rows if isinstance(rows, np.ndarray) else rows[[it.name]].to_numpy() for it in session.get_inputs()
    }
    scores = session.run(None, given)[-1]
    return np.array([list(it.values()) for it in scores]) if isinstance(scores, list) else scores.reshape(len(rows), -1)


def in_baton(model, rows, function="predict_all"):
    table = pd.DataFrame(rows).add_prefix("c") if isinstance(rows, np.ndarray) else rows
    call = ", ".join(["m", *table] if isinstance(rows, np.ndarray) else ["m"])
    query = f"SELECT {function}({call}) AS p FROM t ORDER BY id"
    return baton.sql(query, t=table.assign(id=range(len(rows))), models={"m": model}).to_arrow()["p"].to_pylist()


def assert_near(got, want):
    np.testing.assert_allclose(np.array(got, dtype=float), want, rtol=1e-5, atol=1e-5)


def encoded(last):
    columns = make_column_transformer(
        (make_pipeline(impute.SimpleImputer(), pre.StandardScaler()), ["Body Mass"]),
        (pre.StandardScaler(), ["pressure"]),
        (pre.OneHotEncoder(handle_unknown="ignore"), ["band", "sex"]),
        (pre.OneHotEncoder(handle_unknown="ignore"), ["age"]),
        (
            make_pipeline(
                impute.SimpleImputer(strategy="most_frequent", missing_values=""), pre.OneHotEncoder(drop="first")
            ),
            ["sugar"],
        ),
        (pre.OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1), ["band", "age"]),
        (pre.TargetEncoder(target_type="continuous"), ["band", "age"]),
        sparse_threshold=0,
    )
    return make_pipeline(columns, last)


def scaled(last):
    return make_pipeline(pre.StandardScaler(), last)


def network(kind, activation):
    return scaled(kind(hidden_layer_sizes=(40, 13), activation=activation, max_iter=20))


def single(rows):
    return rows.astype("f4")


KINDS = {
    "logistic": (linear_model.LogisticRegression(), single(CANCER), MALIGNANT),
    "logistic of doubles": (scaled(linear_model.LogisticRegression()), CANCER, MALIGNANT),
    "multinomial": (scaled(linear_model.LogisticRegression()), single(DIGITS), DIGIT),
    "multinomial of doubles": (scaled(linear_model.LogisticRegression()), WINE, GROWER),
    "one against the rest": (scaled(linear_model.SGDClassifier(loss="log_loss", alpha=0.1)), single(WINE), GROWER),
    "margin": (svm.LinearSVC(), single(CANCER), MALIGNANT),
    "calibrated": (scaled(CalibratedClassifierCV(linear_model.LogisticRegression(), cv=2)), single(CANCER), MALIGNANT),
    "ridge": (linear_model.Ridge(), single(DIABETES), PROGRESS),
    "two targets": (linear_model.Ridge(), single(DIABETES[:, 2:]), DIABETES[:, :2]),
    "poisson": (scaled(linear_model.PoissonRegressor()), single(DIABETES), PROGRESS),
    "scalers": (
        make_pipeline(
            impute.SimpleImputer(),
            pre.MinMaxScaler(clip=True),
            pre.RobustScaler(),
            pre.MaxAbsScaler(),
            pre.Normalizer(),
            decomposition.PCA(5),
            pre.PolynomialFeatures(),
            linear_model.LogisticRegression(),
        ),
        single(HOLES),
        MALIGNANT,
    ),
    "powers": (make_pipeline(pre.PowerTransformer(), linear_model.LogisticRegression()), single(WINE[:, 1:3]), GROWER),
    "quantiles": (
        make_pipeline(pre.QuantileTransformer(n_quantiles=20), linear_model.Ridge()),
        single(WINE[:, :3]),
        GROWER,
    ),
    "bins": (
        make_pipeline(pre.KBinsDiscretizer(encode="onehot-dense"), pre.Binarizer(), linear_model.Ridge()),
        single(WINE),
        GROWER,
    ),
    "tree": (tree.DecisionTreeClassifier(), single(CANCER), MALIGNANT),
    "forest with holes": (scaled(ensemble.RandomForestClassifier(20)), single(HOLES), MALIGNANT),
    "forest of ten classes": (ensemble.ExtraTreesClassifier(10), single(DIGITS), DIGIT),
    "deep forest": (ensemble.RandomForestRegressor(10), single(DIGITS), DIGIT),
    "forest of doubles": (ensemble.RandomForestClassifier(5), CANCER, MALIGNANT),
    "boosting": (ensemble.GradientBoostingClassifier(n_estimators=20), single(WINE), GROWER),
    "histograms": (ensemble.HistGradientBoostingClassifier(max_iter=30), single(HOLES), MALIGNANT),
    "isolation": (scaled(ensemble.IsolationForest(n_estimators=8)), single(CANCER), None),
    "relu": (network(neural_network.MLPClassifier, "relu"), single(DIGITS), DIGIT),
    "tanh": (network(neural_network.MLPClassifier, "tanh"), single(CANCER), MALIGNANT),
    "sigmoid": (network(neural_network.MLPRegressor, "logistic"), single(DIABETES), PROGRESS),
    "network of doubles": (network(neural_network.MLPClassifier, "relu"), WINE, GROWER),
    "encoders and a line": (encoded(linear_model.LogisticRegression()), PATIENTS, (PROGRESS > 140) * 1),
    "encoders and trees": (encoded(ensemble.GradientBoostingRegressor(n_estimators=30)), PATIENTS, PROGRESS),
    "encoders and a forest": (encoded(ensemble.RandomForestClassifier(8)), PATIENTS, (PROGRESS // 120).astype(int)),
    "catboost": (boosted(catboost.CatBoostClassifier), single(HOLES), MALIGNANT),
    "catboost of classes": (boosted(catboost.CatBoostClassifier, nan_mode="Max"), single(WINE), GROWER),
    "catboost regression": (
        boosted(catboost.CatBoostRegressor, grow_policy="SymmetricTree"),
        single(DIABETES),
        PROGRESS,
    ),
}


@pytest.mark.parametrize("kind", KINDS)
def test_an_export_gives_what_onnx_runtime_does(kind):
    estimator, rows, labels = KINDS[kind]
    model = exported(estimator, rows, labels)
    assert_near(in_baton(model, rows), in_runtime(model, rows))


def test_predict_is_the_second_of_two_classes_or_the_only_score():
    for kind in "tanh", "isolation":
        model, rows = exported(*KINDS[kind]), KINDS[kind][1]
        assert_near(in_baton(model, rows, "predict"), in_runtime(model, rows)[:, -1])
    with pytest.raises(baton.BatonError, match="has 2 outputs"):
        in_baton(exported(*KINDS["two targets"]), KINDS["two targets"][1], "predict")
    with pytest.raises(baton.BatonError, match="is ONNX, which lacks what `contributions` needs"):
        in_baton(model, rows, "contributions")


def test_catboost_with_a_bias_gives_what_catboost_does():
    """ONNX Runtime does not: it adds the bias of one class to the sum of the other."""
    model = boosted(catboost.CatBoostClassifier, boost_from_average=True).fit(single(HOLES), MALIGNANT)
    assert_near(in_baton(model, single(HOLES), "predict"), model.predict_proba(single(HOLES))[:, 1])


@pytest.mark.parametrize("loss", ["Poisson", "Tweedie:variance_power=1.5"])
def test_catboosts_logarithm_is_not_taken_for_its_prediction(loss, tmp_path):
    rows = single(DIABETES)
    model = boosted(catboost.CatBoostRegressor, loss_function=loss).fit(rows, PROGRESS / 100)
    model.save_model(str(file := tmp_path / "model.onnx"), format="onnx")
    table = pd.DataFrame(rows).add_prefix("c")
    query = f"SELECT exp(predict(m, {', '.join(table)})) FROM t ORDER BY id"
    for given, function in [(model, "predict"), (file, "predict"), (file, "predict_all")]:
        with pytest.raises(baton.BatonError, match=r"(?s)logarithm.*exp\(predict\(m"):
            in_baton(given, rows, function)
        got = baton.sql(query, t=table.assign(id=range(len(rows))), models={"m": given})
        assert_near(got.to_arrow().column(0).to_pylist(), model.predict(rows))


def test_null_is_missing_and_a_row_without_a_score_has_null():
    rows = PATIENTS[["sugar", "sex", "age"]].assign(sugar=PATIENTS.sugar.replace("", np.nan), sex=PATIENTS.sex + " ")
    columns = make_column_transformer(
        (pre.OneHotEncoder(handle_unknown="ignore"), ["sugar"]), (pre.OneHotEncoder(), ["sex"]), remainder="passthrough"
    )
    pipeline = make_pipeline(columns, linear_model.Ridge()).fit(rows, PROGRESS)
    model = to_onnx(pipeline, rows.dropna()[:1])
    given = pd.DataFrame(
        {"sugar": [None, "new", "low", "low"], "sex": ["m ", "m ", None, "m"], "age": [30, 40, 50, None]}
    )
    want = pipeline.predict(given[:2].astype({"sugar": object}).fillna(np.nan))
    got = in_baton(model, given.assign(sex=given.sex.str.strip()), "predict")
    assert got[2:] == [None, None]
    assert_near(got[:2], want)


def with_encoder(**options):
    columns = make_column_transformer((pre.OneHotEncoder(**options), ["sex", "age"]), remainder="passthrough")
    rows = pd.DataFrame({"sex": pd.Series(["m", "f"] * 6, dtype=object), "age": [30, 30, 40, 40] * 3})
    return exported(make_pipeline(columns, linear_model.LogisticRegression()), rows, np.arange(12) % 2)


def test_an_unknown_category_is_an_error_of_the_rows_that_reach_the_call():
    model = with_encoder()
    table = pd.DataFrame({"id": range(5), "sex": ["m", "f", "x", None, None], "age": [30, 40, 30, 30, 77]})
    tables = {"t": table, "kept": pd.DataFrame({"id": [0, 1, 3]})}

    def rows(query):
        return baton.sql(query, **tables, models={"m": model}).to_arrow().column(0).to_pylist()

    for query, value in [
        ("SELECT id FROM t WHERE id < 4 AND predict(m) > 0.5", "'x' as feature `sex`"),
        ("SELECT predict_all(m) FROM t WHERE id <> 2", "77.0 as feature `age`"),
        ("SELECT predict(m, 'y', 30)", "'y' as feature `sex`"),
    ]:
        with pytest.raises(baton.BatonError, match=f'`m` refuses {value}.*handle_unknown="ignore"'):
            rows(query)
    want = [*in_runtime(model, table[:2].astype({"sex": object}))[:, 1], np.nan]
    for query in [
        "SELECT predict(m) FROM t JOIN kept USING (id) ORDER BY id",
        "SELECT p FROM (SELECT id, predict(m) AS p FROM t) JOIN kept USING (id) ORDER BY id",
        "SELECT CASE WHEN id < 4 THEN predict(m) END FROM t WHERE id <> 2 ORDER BY id LIMIT 3",
    ]:
        assert_near(rows(query), want)
    assert rows("SELECT id FROM t JOIN kept USING (id) WHERE predict(m) > 0 ORDER BY id") == [0, 1]
    assert rows("SELECT id FROM t WHERE predict(m) > 0 AND id % 2 = 1") == [1]


@pytest.mark.parametrize(("column", "unknown"), [("sex", "x"), ("age", 177), ("Body Mass", 0.5)])
def test_an_ordinal_encoder_refuses_an_unknown_category_unless_it_has_a_code_for_that(column, unknown):
    known = PATIENTS[[column]].dropna()
    given = pd.DataFrame({column: [known[column].iloc[0], unknown]}).astype(known.dtypes)
    encoders = pre.OrdinalEncoder(), pre.OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1)
    strict, lenient = (make_pipeline(it, linear_model.Ridge()).fit(known, PROGRESS[known.index]) for it in encoders)
    assert_near(in_baton(to_onnx(lenient, known[:1]), given, "predict"), lenient.predict(given))
    assert_near(in_baton(to_onnx(strict, known[:1]), known, "predict"), strict.predict(known))
    with pytest.raises(baton.BatonError, match=f"refuses '?{unknown}.*does not know.*use_encoded_value"):
        in_baton(to_onnx(strict, known[:1]), given, "predict")


def test_other_operators_refuse_what_onnx_runtime_does():
    whole, back = node("Cast", "x", "i", to=TensorProto.INT64), node("Cast", "q", to=TensorProto.FLOAT)
    gather = graph(whole, node("Gather", "list i"), width=1, list=single(np.arange(3)))
    for model, good, bad, cause in [
        (gather, -3, "3", "Gather"),
        (gather, 2, "-4", "Gather"),
        (graph(whole, node("Div", "seven i", "q"), back, width=1, seven=7), 2, "0", "Div"),
        (graph(node("Binarizer", "x", domain="ai.onnx.ml"), width=1), 2, "NaN", "Binarizer"),
    ]:
        with pytest.raises(baton.BatonError, match=f"refuses {bad}.* as feature `x`: its `{cause}`"):
            baton.sql("SELECT predict(m, CAST(x AS DOUBLE)) FROM t", t=pd.DataFrame({"x": [bad]}), models={"m": model})
        given = single(np.array([[good], [np.nan]]))
        assert_near(in_baton(model, given, "predict"), [in_runtime(model, given[:1])[0, 0], np.nan])


def test_only_a_model_that_can_fail_is_planned_so(tmp_path):
    imputed = make_pipeline(impute.SimpleImputer(), pre.StandardScaler(), pre.Binarizer(), linear_model.Ridge())
    models = {kind: exported(*KINDS[kind]) for kind in ("quantiles", "bins", "isolation", "calibrated", "powers")}
    models |= {"imputed": exported(imputed, single(WINE), GROWER), "lenient": with_encoder(handle_unknown="ignore")}
    (tmp_path / "t.csv").write_text("x,sex\n1,m\n")
    for kind, model in (models | {"strict": with_encoder()}).items():
        width = model.graph.input[0].type.tensor_type.shape.dim[1].dim_value
        features = ", ".join(["x"] * width) if width > 1 else "sex, x"
        (tmp_path / "m.onnx").write_bytes(model.SerializeToString())
        workflow = {"inputs": {"t": "t.csv"}, "models": {"m": "m.onnx"}, "sinks": {"s": {"from": "s"}}}
        workflow["steps"] = {"s": f"SELECT predict_all(m, {features}) AS p FROM t"}
        (tmp_path / "w.yaml").write_text(json.dumps(workflow))
        plan = subprocess.check_output([BATON, "explain", tmp_path / "w.yaml", "--data", tmp_path], text=True)
        assert ("strict_predict_all[" if kind == "strict" else " predict_all[") in plan, kind


def test_a_catboost_object_keeps_its_names_and_its_file_has_none(tmp_path):
    rows = pd.DataFrame(single(WINE)).add_prefix("feature_").assign(é=0.0, unused=1.0)
    model = boosted(catboost.CatBoostRegressor, ignored_features=["é"]).fit(rows, GROWER)
    assert_near(in_baton(model, rows[rows.columns[::-1]], "predict"), model.predict(rows))
    swapped = ", ".join(f'"{name}"' for name in rows.columns[[1, 0, *range(2, 15)]])
    with pytest.raises(baton.BatonError, match="`feature_1` is feature 2 of `m`, but is given as feature 1"):
        baton.sql(f"SELECT predict(m, {swapped}) FROM t", t=rows, models={"m": model})
    model.save_model(str(file := tmp_path / "model.onnx"), format="onnx")
    with pytest.raises(baton.BatonError, match="have no names"):
        in_baton(file, rows, "predict")


def test_no_processor_and_no_neighbour_changes_a_bit(monkeypatch):
    for kind in "relu", "tanh", "network of doubles", "powers":
        model, rows = exported(*KINDS[kind]), KINDS[kind][1]
        monkeypatch.setenv("BATON_SIMD", "avx512")
        want = in_baton(model, rows)
        for level in "avx2", "baseline":
            monkeypatch.setenv("BATON_SIMD", level)
            assert in_baton(model, rows[:6:-1]) == want[:6:-1]


def graph(*nodes, width=2, **constants):
    ends = [
        [helper.make_tensor_value_info(name, TensorProto.FLOAT, [None, it])] for name, it in (("x", width), ("y", None))
    ]
    stored = [numpy_helper.from_array(np.asarray(value), name) for name, value in constants.items()]
    versions = [helper.make_opsetid("", 18), helper.make_opsetid("ai.onnx.ml", 3)]
    return helper.make_model(helper.make_graph(nodes, "g", *ends, stored), opset_imports=versions, ir_version=9)


def node(operator, inputs, output="y", **attributes):
    return helper.make_node(operator, inputs.split(), [output], **attributes)


def stumps(modes, thresholds, takes_missing, **changes):
    """A tree for each split and target."""
    lists = {}
    for number, (mode, threshold, takes) in enumerate(zip(modes, thresholds, takes_missing, strict=True)):
        for at in range(3):
            is_leaf = at > 0
            own = {"treeids": number, "nodeids": at, "featureids": 0, "values": float(threshold), "truenodeids": at + 1}
            own |= {"falsenodeids": at + 2, "modes": "LEAF" if is_leaf else mode, "missing_value_tracks_true": takes}
            votes = {"treeids": number, "nodeids": at, "ids": number, "weights": float(at)} if is_leaf else {}
            for prefix, values in ("nodes", own), ("target", votes):
                for name, value in values.items():
                    lists.setdefault(f"{prefix}_{name}", []).append(value)
    return node("TreeEnsembleRegressor", "x", domain="ai.onnx.ml", n_targets=len(modes), **lists | changes)


@pytest.mark.parametrize("width", [1, 40], ids=["by sets", "by walks"])
def test_splits_at_their_edges_are_as_specified(width):
    tests = {"BRANCH_LEQ": np.less_equal, "BRANCH_LT": np.less, "BRANCH_GT": np.greater, "BRANCH_GTE": np.greater_equal}
    edges = single(np.array([-np.inf, -1e-40, 0, 0.1, np.inf]))
    splits = [(mode, edge, takes) for mode in tests for edge in edges for takes in (0, 1)]
    values = single(np.array([*edges, *np.nextafter(edges, single(np.array(9))), -0.0, np.nan]))
    ensemble = stumps(*zip(*splits, strict=True))
    # Many features make sets of bits dear.
    features = next(it for it in ensemble.attribute if it.name == "nodes_featureids")
    features.ints[:] = [at // 3 % width for at in range(len(features.ints))]
    want = [
        [1 if (takes if np.isnan(it) else tests[mode](it, edge)) else 2 for mode, edge, takes in splits]
        for it in values
    ]
    assert in_baton(graph(ensemble, width=width), np.tile(values[:, None], width)) == want


def test_a_network_as_other_exporters_write_it():
    draw = np.random.default_rng(2)
    nodes = [
        node("Flatten", "x", "a"),
        node("Gemm", "a w b", "c", transB=1, alpha=0.5, beta=2.0),
        node("LeakyRelu", "c", "d"),
        node("Slice", "d from to axis", "e"),
        node("Unsqueeze", "e axis", "f"),
        node("Squeeze", "f axis", "g"),
        node("Softmax", "g"),
    ]
    weights = {"w": single(draw.normal(size=(9, 4))), "b": single(draw.normal(size=9))}
    model = graph(*nodes, width=4, **weights | {"from": [-7], "to": [2**63 - 1], "axis": [1]})
    assert_near(in_baton(model, single(WINE[:, :4])), in_runtime(model, single(WINE[:, :4])))


def checked(folder, contents):
    (folder / "m.onnx").write_bytes(contents if isinstance(contents, bytes) else contents.SerializeToString())
    workflow = {
        "models": {"m": "m.onnx"},
        "steps": {"s": "SELECT predict_all(m, 1, 2) AS p"},
        "sinks": {"s": {"from": "s"}},
    }
    (folder / "w.yaml").write_text(json.dumps(workflow))
    return subprocess.run([BATON, "check", folder / "w.yaml", "--data", folder], capture_output=True, text=True)


def test_a_file_is_refused_by_its_cause(tmp_path):
    whole = graph(stumps(["BRANCH_LEQ"], [0], [0])).SerializeToString()
    outside = graph(node("Add", "x w"), w=single(np.ones(2)))
    outside.graph.initializer[0].data_location = TensorProto.EXTERNAL
    doubling = [node("Concat", f"{it or 'x'} {it or 'x'}", str(it + 1), axis=1) for it in range(60)]
    for contents, cause in [
        (exported(svm.SVC(), single(WINE[:, :2]), GROWER), "has the operator `SVMClassifier`"),
        (graph(node("Relu", "x", domain="mine")), "has the operator `mine.Relu`"),
        (graph(node("Add", "x x", axis=0)), "has the attribute `axis`"),
        (
            graph(node("ReduceSum", "x axis"), axis=[0]),
            "mixes the values of different rows, at the operator `ReduceSum`",
        ),
        (graph(node("Reshape", "x shape"), shape=[-1]), "mixes the values of different rows"),
        (graph(node("Shape", "x", "n"), node("Cast", "n", to=1)), "computes with the number of rows"),
        (graph(node("Relu", "y", "a"), node("Relu", "a")), "nothing gives `y`"),
        (graph(stumps(["BRANCH_LEQ"], [0], [0], nodes_truenodeids=[0, 0, 0]), width=2), "do not fit together"),
        (graph(stumps(["BRANCH_LEQ"], [0], [0], nodes_featureids=[2, 0, 0])), "do not fit together"),
        (graph(node("ConstantOfShape", "shape"), shape=[2**40, 2**40]), "is too large"),
        (graph(*doubling, node("Relu", "60")), "is too large"),
        (graph(node("Relu", "x"), width=2**40), "must have from 1 to 4096 features"),
        (outside, "keeps its weights in another file"),
        (whole[: len(whole) // 2], "is damaged or cut off"),
        (b"CBM1" + bytes(50), 'for CatBoost with format="onnx"'),
    ]:
        result = checked(tmp_path, contents)
        assert result.returncode and cause in result.stderr, (cause, result.stderr)


def test_a_changed_byte_is_refused_or_read(tmp_path):
    small = make_pipeline(
        impute.SimpleImputer(),
        pre.KBinsDiscretizer(2, encode="onehot-dense"),
        ensemble.RandomForestClassifier(2, max_depth=1),
    )
    whole, draw = exported(small, single(WINE[:, :2]), GROWER).SerializeToString(), random.Random(3)
    for _ in range(25):
        contents = bytearray(whole)
        contents[draw.randrange(len(whole))] = draw.choice([0, 1, 3, 127, 255])
        result = checked(tmp_path, bytes(contents))
        assert result.returncode == 0 or "m.onnx" in result.stderr or "features" in result.stderr, result.stderr
        assert "panick" not in result.stderr


def test_a_sent_model_outlasts_a_worker_and_goes_to_forks(tmp_path):
    model, other = exported(*KINDS["encoders and trees"]), exported(*KINDS["encoders and a line"])
    (data := tmp_path / "data").joinpath("ticks/1").mkdir(parents=True)
    PATIENTS.assign(id=range(len(PATIENTS))).to_parquet(data / "t.parquet")
    (data / "ticks/1/0.csv").write_text("one\n1\n")
    (data / "ticks/1/_SUCCESS").touch()
    workflow = {
        "inputs": {"t": "t.parquet", "ticks": {"path": "ticks/{iteration}/", "columns": {"one": "BIGINT"}}},
        "params": {"k": 1},
        "loop": {"iterations": 3},
        "steps": {"s": "SELECT id, $k * one * predict(m) AS p FROM t, ticks"},
        "sinks": {"s": {"from": "s", "order_by": "id"}},
    }

    def scores(run, version="newest"):
        run.wait(progress=False)
        return run.results("s", version).to_arrow()["p"].to_pylist()

    with Fleet(tmp_path / "fleet", 3, members=1) as fleet:
        run = baton.Cluster(",".join(worker.address for worker in fleet.workers)).submit(
            workflow, data, models={"m": model}
        )
        fleet.wait_for_version(run.id, 1)
        kill(fleet.workers[1:2])
        for batch in "23":
            (data / "ticks" / batch).symlink_to("1")
        assert_near(scores(run), in_runtime(model, PATIENTS)[:, 0])
        assert scores(run) == scores(run, 1)
        assert scores(run.fork(1, params={"k": 2})) == [2 * it for it in scores(run)]
        assert_near(scores(run.fork(2, models={"m": other})), in_runtime(other, PATIENTS)[:, 1])
