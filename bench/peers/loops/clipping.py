"""bench/unseen/open/clipping.yaml in Numba. It leans on the data: providers are numbered from 0 without gaps."""

import numba
import numpy as np
from common import PARTS, Array, best, codes, parallel, read, write


@parallel
def extremes(cents: Array, diagnosis: Array, count: int, parts: int) -> tuple[Array, Array]:
    least, greatest = np.full((parts, count), 1e300), np.full((parts, count), -1e300)
    for part in numba.prange(parts):
        for i in range(len(cents) * part // parts, len(cents) * (part + 1) // parts):
            d = diagnosis[i]
            least[part, d], greatest[part, d] = min(least[part, d], cents[i]), max(greatest[part, d], cents[i])
    return least, greatest


@parallel
def moments(cents: Array, diagnosis: Array, fences: Array, parts: int) -> Array:
    """Of the prices less the lower fence, so that the variance keeps its digits."""
    sums = np.zeros((parts, len(fences), 2))
    for part in numba.prange(parts):
        own = sums[part]
        for i in range(len(cents) * part // parts, len(cents) * (part + 1) // parts):
            d = diagnosis[i]
            above = min(max(cents[i] / 100.0, fences[d, 0]), fences[d, 1]) - fences[d, 0]
            own[d, 0] += above
            own[d, 1] += above * above
    return sums


@parallel
def compare(
    cents: Array, diagnosis: Array, provider: Array, channel: Array, norms: Array, sizes: tuple[int, int, int]
) -> tuple[Array, Array, Array]:
    parts, providers, channels = sizes
    by_channel, by_provider = np.zeros((parts, 16 + channels, 2)), np.zeros((parts, providers))
    is_dear = np.zeros((parts, channels, providers), np.bool_)
    for part in numba.prange(parts):
        one, other, dear = by_channel[part], by_provider[part], is_dear[part]
        for i in range(len(cents) * part // parts, len(cents) * (part + 1) // parts):
            d, p, c = diagnosis[i], provider[i], channel[i]
            z = (min(max(cents[i] / 100.0, norms[d, 0]), norms[d, 1]) - norms[d, 2]) * norms[d, 3]
            one[c, 0] += z
            one[c, 1] += z * z * z
            other[p] += z
            dear[c, p] |= z > 1.9
    return by_channel[:, :channels], by_provider, is_dear


claims = read("amount_cents", "provider_id", texts=("diagnosis_code", "channel"))
cents, provider = claims["amount_cents"].to_numpy(), claims["provider_id"].to_numpy()
(diagnosis, texts), (channel, channels) = codes(claims["diagnosis_code"]), codes(claims["channel"])
of_diagnosis, of_provider, of_channel = np.bincount(diagnosis), np.bincount(provider), np.bincount(channel)
least, greatest = extremes(cents, diagnosis, len(texts), PARTS)
fences = np.column_stack([least.min(axis=0), greatest.max(axis=0)]) / 100.0
leans, queues, order, ids = [], [], np.argsort(channels), np.arange(len(of_provider))
for _ in range(25):
    above, squares = moments(cents, diagnosis, fences, PARTS).sum(axis=0).T / of_diagnosis
    usual, spread = fences[:, 0] + above, 1.13 * np.sqrt(np.maximum(0, squares - above * above)) + 1
    norms = np.column_stack([fences, usual, 1 / spread])
    by_channel, by_provider, is_dear = compare(
        cents, diagnosis, provider, channel, norms, (PARTS, len(ids), len(order))
    )
    lean, skew = by_channel.sum(axis=0).T / of_channel
    dear = is_dear.any(axis=0).sum(axis=1)
    leans.append({"channel": channels[order], "lean": lean[order], "skew": skew[order], "dear_providers": dear[order]})
    t = by_provider.sum(axis=0) / np.sqrt(np.maximum(1, of_provider))
    top = np.sort(best(t, ids, 40))
    queues.append({"provider_id": top, "claims": of_provider[top], "t": t[top]})
    fences = np.column_stack([np.maximum(0, usual - 2 * spread), usual + 2 * spread])
write("channels", leans)
write("review_queue", queues)
