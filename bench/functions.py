#!/usr/bin/env python3
"""Each kind of function on a standing cluster, beside DuckDB, on a small and a large table. Answers are compared."""

import argparse
import math
import os
import sys
import tempfile
import time
from pathlib import Path

import duckdb

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "python"))
import baton  # noqa: E402

TABLE = """
    SELECT i AS id, hash(i) % (1 + {rows} // 20) AS policy, ['auto', 'home', 'injury'][1 + i * i % 7 % 3] AS kind,
        CAST(hash(i, 1) % 1000003 AS DOUBLE) / 4 AS paid, TIMESTAMP '2020-01-01' + to_seconds(i * 37) AS filed,
        CAST(TIMESTAMP '2020-01-01' + to_seconds(hash(i, 2) % 99999999) AS DATE) AS day,
        'Müller ' || md5(CAST(i AS VARCHAR))[:6] AS surname, 'Miller ' || md5(CAST(i AS VARCHAR))[2:8] AS payee,
        'Mueller ' || md5(CAST(i AS VARCHAR))[:6] AS insured, strftime(filed, '%d/%m/%Y %H:%M') AS written,
        'Rear bumper, plate AB-' || i || '; Towed by Acme' AS notes, [i % 7, i % 11, i % 13, i % 17] AS parts,
        '{{"loss": {{"cause": "hail", "parts": [' || i % 4 || ', 9]}}, "reserve": ' || i || '.5}}' AS detail
    FROM range({rows}) AS r(i)"""
RECENT = "OVER (PARTITION BY policy ORDER BY filed"
VALUES = [
    "paid",
    "year(day) + month(day)",
    "date_diff('month', day, filed)",
    "day(last_day(day))",
    "epoch(time_bucket(INTERVAL 7 DAY, filed))",
    "len(strftime(filed, '%Y-%m-%d %H'))",
    "epoch(strptime(written, '%d/%m/%Y %H:%M'))",
    "jaro_winkler_similarity(insured, payee)",
    "jaro_winkler_similarity(surname, payee)",
    "damerau_levenshtein(insured, payee)",
    "len(strip_accents(surname))",
    "len(string_split(notes, ' '))",
    "len(regexp_extract(notes, '([A-Z][A-Z])-([0-9]+)', 2))",
    "len(regexp_extract_all(notes, '[A-Z][a-z]+'))",
    "len(regexp_split_to_array(notes, '[,;] '))",
    "len(printf('%08d %.2f', id, paid))",
    "len(detail ->> '$.loss.cause')",
    "len(detail -> 'loss' ->> 'cause')",
    "list_transform(parts, lambda x: x * 2 + id)[2]",
    "len(list_filter(parts, lambda x: x > 5))",
    "list_reduce(parts, lambda a, x: a * 3 + x)",
    "if(hash(id, 7) % 5 < 5, 1, 0)",
    "lgamma(paid + 1)",
    f"median(paid) {RECENT} ROWS 10 PRECEDING)",
    f"avg(paid) {RECENT} ROWS BETWEEN 5 PRECEDING AND 5 FOLLOWING EXCLUDE CURRENT ROW)",
    f"count(*) {RECENT} RANGE INTERVAL 60 DAYS PRECEDING EXCLUDE CURRENT ROW)",
]
AGGREGATES = ["count_if(paid > 9000)", "first(paid ORDER BY filed)", "kurtosis(paid)", "mad(paid)", "mode(id % 9 // 5)"]
QUERIES = {
    **{value: f"SELECT {value} AS v FROM @" for value in VALUES},
    **{call: f"SELECT {call} AS v FROM @ GROUP BY kind" for call in AGGREGATES},
    "PIVOT": "SELECT auto - home AS v FROM (SELECT policy, kind, paid FROM @) PIVOT (sum(paid) FOR kind IN "
    "('auto', 'home'))",
    "UNPIVOT": "SELECT v FROM (SELECT paid, paid * 2 AS twice FROM @) UNPIVOT (v FOR basis IN (paid, twice))",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", type=Path, default=ROOT / "target/release/baton")
    parser.add_argument("--rows", type=int, nargs="+", default=[1000, 3_000_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", default="", help="a part of the names of the queries to time")
    options = parser.parse_args()
    os.environ["PATH"] = f"{options.baton.resolve().parent}{os.pathsep}{os.environ['PATH']}"
    peer = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
    with tempfile.TemporaryDirectory() as data, baton.local(2) as cluster:
        for rows in options.rows:
            peer.sql(f"COPY ({TABLE.format(rows=rows)}) TO '{data}/{rows}.parquet'")
        print(f"{'best (worst), in ms':58}" + "".join(f"{f'{rows:,} rows':>14}{'DuckDB':>14}" for rows in options.rows))
        for name, query in ((name, query) for name, query in QUERIES.items() if options.only in name):
            cells = []
            for rows in options.rows:
                ours, theirs = [], []
                for repeat in range(options.repeats):
                    # The condition differs each time, so that no result is found again.
                    table = f"(SELECT * FROM '{data}/{rows}.parquet' WHERE id <> {repeat})"
                    total = f"SELECT CAST(sum(v) AS DOUBLE) FROM ({query.replace('@', table)})"
                    began = time.perf_counter()
                    own = cluster.sql(total, data).to_arrow()[0][0].as_py()
                    between = time.perf_counter()
                    [(right,)] = peer.sql(total).fetchall()
                    ours.append((between - began) * 1e3)
                    theirs.append((time.perf_counter() - between) * 1e3)
                    assert math.isclose(own, right, rel_tol=1e-7), (name, own, right)
                cells += [f"{min(times):.0f} ({max(times):.0f})" for times in (ours, theirs)]
            print(f"{name[:57]:58}" + "".join(f"{cell:>14}" for cell in cells), flush=True)


if __name__ == "__main__":
    main()
