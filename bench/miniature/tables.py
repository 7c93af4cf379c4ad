"""The tables of the scene, and the workflows over them."""

import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .fleet import BATON


def write_book(root: Path, claims: int, files: int, groups: int = 16, seed: int = 1) -> None:
    """The claims tables without the notes, as on the day: so many files, of so many row groups each."""
    with tempfile.TemporaryDirectory(dir=root.parent.parent) as made:
        subprocess.run(
            [BATON, "gen", made, "--claims", str(claims), "--seed", str(seed)], check=True, capture_output=True
        )
        for name, count, groups_each in ("claims", files, groups), ("policies", files, 1), ("providers", 1, 1):
            first = pq.read_schema(next(Path(made, name).glob("*.parquet")))
            rows = pq.read_table(Path(made, name), columns=[it for it in first.names if it != "notes"])
            (root / name).mkdir(parents=True)
            each = -(-len(rows) // count)

            def write(number: int) -> None:
                path, part = root / name / f"part-{number:04}.parquet", rows.slice(number * each, each)  # noqa: B023
                few = [it for it in part.column_names if not it.endswith(("_id", "_cents"))]
                pq.write_table(part, path, row_group_size=-(-each // groups_each), use_dictionary=few)  # noqa: B023

            with ThreadPoolExecutor(4) as pool:
                list(pool.map(write, range(count)))


def example(name: str, iterations: int) -> str:
    lines = Path(f"examples/{name}.yaml").read_text().splitlines()
    return "\n".join(f"  iterations: {iterations}" if it.startswith("  iterations:") else it for it in lines) + "\n"


def write_rows(root: Path, rows: int, files: int, columns: int, groups: int = 8, seed: int = 1) -> None:
    """A table `rows` of a `region` and some floats. Each float takes one byte in a file, and eight in memory."""
    (root / "rows").mkdir(parents=True)
    each = rows // files

    def write(number: int) -> None:
        chance = np.random.default_rng([seed, number])
        floats = {f"c{it}": chance.random(256)[chance.integers(256, size=each)] for it in range(columns)}
        part = pa.table(floats | {"region": chance.integers(64, size=each, dtype=np.int32)})
        pq.write_table(part, root / "rows" / f"part-{number:04}.parquet", row_group_size=-(-each // groups))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, range(files)))


def sums(columns: int) -> str:
    """A loop that scans those floats in each iteration. Its only work before the loop is to read them."""
    terms = " + ".join(f"greatest(c{it}, k)" for it in range(columns))
    return f"""
inputs: {{rows: rows/}}
loop: {{iterations: 3}}
state:
  s: {{start: "SELECT 0.5 AS k", next: "SELECT mean / {columns + 9} AS k FROM total"}}
steps:
  total: SELECT avg({terms}) AS mean FROM rows CROSS JOIN s
sinks:
  total: {{from: total, order_by: [mean]}}
"""
