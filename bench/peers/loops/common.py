"""What the loops share: options, reading columns, and writing each sink as one Parquet file."""

import argparse
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

Array = np.ndarray[Any, Any]

parser = argparse.ArgumentParser()
parser.add_argument("--data", type=Path, required=True)
parser.add_argument("--out", type=Path, required=True)
parser.add_argument("--cores", type=int, default=numba.get_num_threads())
options = parser.parse_args()
numba.set_num_threads(options.cores)
pa.set_cpu_count(options.cores)

# Each thread takes one part of the claims, and has sums of its own. They are plain sums of floats, in any order.
PARTS = options.cores
Function = TypeVar("Function")


def parallel(function: Function) -> Function:
    return cast(Function, numba.njit(function, cache=True, parallel=True, fastmath=True, error_model="numpy"))


def kernel(function: Function) -> Function:
    return cast(Function, numba.njit(function, cache=True, nogil=True, fastmath=True, error_model="numpy"))


def read(*names: str, texts: tuple[str, ...] = ()) -> pa.Table:
    return pq.read_table(options.data / "claims", columns=[*names, *texts], read_dictionary=list(texts))


def codes(column: pa.ChunkedArray) -> tuple[Array, Array]:
    """The number of each row's text, and the texts."""
    chunks = column.unify_dictionaries().chunks
    numbers = np.concatenate([pc.fill_null(chunk.indices, 0).to_numpy() for chunk in chunks])
    return numbers, chunks[0].dictionary.to_numpy(zero_copy_only=False)


def best(keys: Array, ids: Array, count: int) -> Array:
    """The positions of the greatest keys, the least id first among equal ones."""
    near = np.flatnonzero(keys >= np.partition(keys, -count)[-count])
    return near[np.lexsort((ids[near], -keys[near]))[:count]]


def write(sink: str, versions: list[dict[str, Any]]) -> None:
    options.out.mkdir(parents=True, exist_ok=True)
    tables = [pa.table(rows) for rows in versions]
    numbered = [it.append_column("iteration", pa.array([at + 1] * len(it), pa.int64())) for at, it in enumerate(tables)]
    pq.write_table(pa.concat_tables(numbered), options.out / f"{sink}.parquet")
