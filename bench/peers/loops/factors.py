"""bench/unseen/open/factors.yaml in Numba. It leans on the data: providers are numbered from 0 without gaps."""

import numba
import numpy as np
import pyarrow.parquet as pq
from common import PARTS, Array, best, codes, options, parallel, read, write


@parallel
def errors(
    logs: Array, diagnosis: Array, provider: Array, diagnoses: Array, markups: Array, parts: int
) -> tuple[Array, Array, Array]:
    by_diagnosis, by_provider = np.zeros((parts, len(diagnoses), 3)), np.zeros((parts, len(markups), 2))
    fit = np.zeros((parts, 2))
    for part in numba.prange(parts):
        one, other, squares, sizes = by_diagnosis[part], by_provider[part], 0.0, 0.0
        for i in range(len(logs) * part // parts, len(logs) * (part + 1) // parts):
            d, p = diagnosis[i], provider[i]
            loading, markup = diagnoses[d, 1], markups[p]
            e = logs[i] - diagnoses[d, 0] - loading * markup
            one[d, 0] += e
            one[d, 1] += e * markup
            one[d, 2] += markup * markup
            other[p, 0] += e * loading
            other[p, 1] += loading * loading
            squares += e * e
            sizes += abs(e)
        fit[part, 0], fit[part, 1] = squares, sizes
    return by_diagnosis, by_provider, fit


claims = read("amount_cents", "provider_id", texts=("diagnosis_code",))
logs, provider = np.log(claims["amount_cents"].to_numpy()), claims["provider_id"].to_numpy()
diagnosis, texts = codes(claims["diagnosis_code"])
counts = np.bincount(diagnosis)
diagnoses = np.column_stack([np.bincount(diagnosis, logs) / counts, np.ones(len(texts))])
markups = np.zeros(pq.read_table(options.data / "providers", columns=["provider_id"]).num_rows)
progress = []
for _ in range(30):
    latest = markups
    by_diagnosis, by_provider, fit = (
        it.sum(axis=0) for it in errors(logs, diagnosis, provider, diagnoses, markups, PARTS)
    )
    progress.append({"rmse": [np.sqrt(fit[0] / len(logs))], "mae": [fit[1] / len(logs)]})
    diagnoses[:, 0] += 0.5 * by_diagnosis[:, 0] / counts
    diagnoses[:, 1] += 0.5 * (by_diagnosis[:, 1] - 5 * (diagnoses[:, 1] - 1)) / (by_diagnosis[:, 2] + 5)
    markups = markups + 0.5 * (by_provider[:, 0] - 20 * markups) / (by_provider[:, 1] + 20)
write("progress", progress)
top = np.sort(best(latest, np.arange(len(latest)), 30))
write("review_queue", [{"provider_id": top, "markup": latest[top]}])
