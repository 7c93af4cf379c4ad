"""Wrote the files beside it, with PySpark 4.3.0: `TZ=Europe/Berlin python spark.py LEGACY INT96 FOLDER`."""

import sys

from pyspark.sql import SparkSession

DAYS = (
    "0001-01-01 0100-02-28 0100-03-01 1000-02-28 1000-03-01 1500-03-01 1582-10-04 1582-10-15 1753-01-01 1899-12-30 "
    "1900-01-01 2024-02-29 9999-12-31"
)

mode, timestamps, folder = sys.argv[1:]
spark = SparkSession.builder.master("local[1]").getOrCreate()
spark.conf.set("spark.sql.parquet.datetimeRebaseModeInWrite", mode)
spark.conf.set("spark.sql.parquet.int96RebaseModeInWrite", mode)
spark.conf.set("spark.sql.parquet.outputTimestampType", timestamps)
spark.sql(f"""
    SELECT written, CAST(written AS DATE) AS day, CAST(written || ' 00:00:00' AS TIMESTAMP) AS instant,
           CAST(written || ' 00:00:00' AS TIMESTAMP_NTZ) AS clock, array(CAST(written AS DATE)) AS days
    FROM VALUES {", ".join(f"('{day}')" for day in DAYS.split())} AS v(written)
""").coalesce(1).write.parquet(folder)
