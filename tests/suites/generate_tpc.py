"""generate_tpc.py tpch|tpcds SCALE FOLDER: writes FOLDER/data/TABLE/*.parquet and FOLDER/queries/NAME.sql.

tpc.py runs this in a process of its own, whose path has the release of DuckDB that the generators were built for.
"""

import sys
from importlib.resources import files
from pathlib import Path

import duckdb

GENERATORS = {"tpch": "dbgen", "tpcds": "dsdgen"}


def main(suite, scale, folder):
    db = duckdb.connect()
    [extension] = Path(str(files(f"duckdb_extension_{suite}"))).glob("extensions/*/*.duckdb_extension")
    db.execute(f"LOAD '{extension}'")
    db.execute(f"CALL {GENERATORS[suite]}(sf = {scale})")
    for (table,) in db.sql("SHOW TABLES").fetchall():
        (folder / "data" / table).mkdir(parents=True)
        db.execute(f"COPY {table} TO '{folder}/data/{table}/rows.parquet'")
    (folder / "queries").mkdir()
    for number, sql in db.sql(f"FROM {suite}_queries()").fetchall():
        (folder / f"queries/{suite}_{number:02}.sql").write_text(sql.strip().rstrip(";"))


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]), Path(sys.argv[3]))
