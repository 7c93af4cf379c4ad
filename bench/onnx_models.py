"""Processor time for a row of `predict` with ONNX files, against ONNX Runtime's on one thread.

"Cold" is a whole `baton run` against a session that reads the same Parquet file. "Again" is what a further
iteration adds, against `session.run` on rows that are ready as arrays. Answers are compared.
Use `.venv/bin/python bench/onnx_models.py FOLDER [KIND...]`.
"""

import sys
import time
import warnings
from pathlib import Path
from typing import Any

import catboost
import numpy as np
import onnx
import onnxruntime
import pyarrow as pa
import pyarrow.parquet as pq
from skl2onnx import to_onnx
from sklearn import ensemble, linear_model, neural_network
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

from analyst import TURNS, in_baton

FEATURES, TAUGHT_ROWS, BATCH_ROWS, FURTHER = 20, 10_000, 4096, 4
NAMES = [f"c{number}" for number in range(FEATURES)]


def network(layers: tuple[int, ...], activation: str) -> Any:
    return make_pipeline(StandardScaler(), neural_network.MLPClassifier(layers, activation, max_iter=2))


# Each with the rows that are scored.
KINDS = {
    "logistic": (make_pipeline(StandardScaler(), linear_model.LogisticRegression()), 1_000_000),
    "relu": (network((100,), "relu"), 1_000_000),
    "tanh": (network((100,), "tanh"), 1_000_000),
    "wide": (network((256, 256), "relu"), 250_000),
    "boosting": (ensemble.HistGradientBoostingClassifier(early_stopping=False), 250_000),
    "catboost": (catboost.CatBoostClassifier(300, verbose=0, allow_writing_files=False), 250_000),
    "forest": (ensemble.RandomForestClassifier(max_features=1), 100_000),
    "isolation": (ensemble.IsolationForest(), 100_000),
}


def export(estimator: Any, rows: Any, file: Path) -> None:
    if isinstance(estimator, catboost.CatBoost):
        estimator.save_model(str(file), format="onnx")
        model = onnx.load(file)
    else:
        model = to_onnx(estimator, rows[:1], target_opset={"": 18, "ai.onnx.ml": 3})
    # A dict for each row would take ONNX Runtime longer than the model does.
    for node in model.graph.node:
        if node.op_type == "ZipMap":
            node.CopyFrom(onnx.helper.make_node("Identity", node.input, node.output))
            model.graph.output[1].CopyFrom(onnx.helper.make_tensor_value_info(node.output[0], 1, [None, 2]))
    if all(it.domain for it in model.opset_import):
        model.opset_import.append(onnx.helper.make_opsetid("", 13))
    onnx.save(model, file)


def in_runtime(file: Path, table: Path) -> tuple[float, float, float]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 3
    began, running, total, rows = time.process_time(), 0.0, 0.0, 0
    session = onnxruntime.InferenceSession(file, options)
    for batch in pq.ParquetFile(table).iter_batches(BATCH_ROWS, use_threads=False):
        given, ready = {session.get_inputs()[0].name: batch.to_tensor().to_numpy()}, time.process_time()
        scores = session.run(None, given)[-1]
        running += time.process_time() - ready
        total, rows = total + scores[:, -1].sum(dtype=float), rows + len(scores)
    return time.process_time() - began, running, total / rows


def main(folder: Path, kinds: list[str]) -> None:
    draw = np.random.default_rng(7)
    taught = draw.lognormal(0, 1, (TAUGHT_ROWS, FEATURES)).astype("f4")
    labels = (np.sin(taught[:, :8]).sum(axis=1) + draw.normal(0, 1, TAUGHT_ROWS) > 5) * 1
    for kind in kinds:
        estimator, rows = KINDS[kind]
        file, table = folder / f"{kind}.onnx", folder / f"{rows}.parquet"
        if not file.exists():
            export(estimator.fit(taught, labels), taught, file)
        if not table.exists():
            columns = [np.exp(draw.standard_normal(rows, "f4")) for _ in NAMES]
            pq.write_table(pa.table(columns, NAMES), table, use_dictionary=False, compression="none")
        # A feature must really change, or later iterations could reuse the first's scores.
        query, turns = f"SELECT avg(predict(m, {', '.join(NAMES)} + 0.01 * ($iteration - 1))) AS v FROM t", []
        for _ in range(TURNS):
            ours, got = in_baton(folder, table.name, query, {"m": file.name})
            again = (in_baton(folder, table.name, query, {"m": file.name}, 1 + FURTHER)[0] - ours) / FURTHER
            theirs, running, want = in_runtime(file, table)
            assert abs(got - want) <= 1e-6, (kind, got, want)
            times = [1e9 * it / rows for it in (ours, theirs, again, running)]
            turns.append("cold {:.0f} against {:.0f}, again {:.0f} against {:.0f}".format(*times))
        print(f"{kind}, ns", *turns, sep=" | ", flush=True)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    Path(sys.argv[1]).mkdir(parents=True, exist_ok=True)
    main(Path(sys.argv[1]).resolve(), sys.argv[2:] or list(KINDS))
