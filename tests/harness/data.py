"""Input files for tests: small tables described in SQL, and the claims data."""

import contextlib
import fcntl
import shutil
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from .command import BATON, baton


def write_data(root, tables, *, batches=0, files=3, **parquet_options):
    """Writes `tables`, a case's `data` (see tests/README.md), under `root`. A stream gets `batches` batches."""
    for path, source in tables.items():
        if isinstance(source, dict):
            target = Path(root, path)
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_text(source["text"])
            continue
        with duckdb.connect(config={"threads": 1, "integer_division": True}) as db:
            rows = db.sql(source).to_arrow_table()
        if "{iteration}" not in path:
            write_table(Path(root, path), rows, files, **parquet_options)
            continue
        for batch in range(1, batches + 1):
            folder = Path(root, path.replace("{iteration}", str(batch)))
            folder.mkdir(parents=True, exist_ok=True)
            arrived = rows.filter(pc.equal(rows["batch"], batch)).drop_columns("batch")
            if len(arrived) or batch == 1:
                write_table(folder, arrived, files, **parquet_options)
            (folder / "_SUCCESS").touch()


def write_table(path, rows, files, **parquet_options):
    """Writes one file if `path` names one, and otherwise deals the rows out over a folder of `files` files."""
    targets = [path] if path.suffix == ".parquet" else [path / f"part-{n:03}.parquet" for n in range(files)]
    targets[0].parent.mkdir(parents=True, exist_ok=True)
    for n, target in enumerate(targets):
        pq.write_table(rows.take(pa.array(range(n, len(rows), len(targets)), pa.int64())), target, **parquet_options)


def made_once(folder, make):
    """Returns `folder`, after `make(folder)` unless an earlier or concurrent caller has made all of it."""
    folder = Path(folder)
    folder.parent.mkdir(parents=True, exist_ok=True)
    whole = folder.with_name(f"{folder.name}.made")
    with folder.with_name(f"{folder.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (whole.exists() and folder.exists()):
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(folder)
            make(folder)
            whole.touch()
    return folder


def claims_data(cache, claims, seed=1, streams=True, binary=BATON):
    """The data root that `baton gen` makes, kept under `cache`."""
    options = ["--claims", claims, "--seed", seed, *(["--streams"] if streams else [])]
    name = f"claims-{claims}-seed-{seed}{'-streams' if streams else ''}"
    return made_once(Path(cache, name), lambda folder: baton("gen", folder, *options, timeout=None, binary=binary))


def damage(file, column):
    """Overwrites the start of a column's data, and leaves the footer as it is."""
    metadata = pq.read_metadata(file)
    chunk = metadata.row_group(0).column(metadata.schema.names.index(column))
    with file.open("r+b") as opened:
        opened.seek(chunk.dictionary_page_offset or chunk.data_page_offset)
        opened.write(b"\xff" * 24)
