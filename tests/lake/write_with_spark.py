"""Makes `spark.tar.xz`: Delta tables that Spark has written and changed, and what Spark reads of each version.

    pip install pyspark==4.3.0
    mvn dependency:copy -Dartifact=io.delta:delta-spark_4.3_2.13:4.5.0 -DoutputDirectory=jars
    mvn dependency:copy -Dartifact=io.delta:delta-storage:4.5.0 -DoutputDirectory=jars
    SPARK_LOCAL_IP=127.0.0.1 python tests/lake/write_with_spark.py jars

In the archive, `tables/NAME/` is a table, and `answers/NAME/VERSION.parquet` has its rows.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

CLAIMS = "SELECT id, CAST(id % 3 AS INT) AS region, CONCAT('claim ', id % 50) AS note FROM range({}, {}, 1, 1)"
TYPES = """SELECT id, id = 1 AS flag, CAST(id AS BYTE) AS tiny, CAST(id AS SHORT) AS small, CAST(id AS INT) AS number,
    CAST(id / 4 AS FLOAT) AS single, id / 8 AS wide, CAST(id / 4 AS DECIMAL(9, 2)) AS amount,
    CAST(id / 4 AS DECIMAL(30, 5)) AS large, DATE '2026-02-27' + CAST(id AS INT) AS day,
    timestamp_micros(1772000000123456 + id) AS instant,
    CAST(timestamp_micros(1772000000123456 + id) AS TIMESTAMP_NTZ) AS clock, BINARY(concat_ws('', 'b', id)) AS bytes,
    element_at(array('a b/c=d%20+ü#?', '007', 'NULL'), CAST(id AS INT)) AS word
    FROM (SELECT nullif(id, 0) AS id FROM range(0, 4, 1, 1))"""


def checkpointed(properties):
    return [
        f"CREATE TABLE @ USING delta PARTITIONED BY (region) TBLPROPERTIES (delta.checkpointInterval = 3{properties}) "
        f"AS {CLAIMS.format(0, 30)}",
        f"INSERT INTO @ {CLAIMS.format(30, 60)}",
        "DELETE FROM @ WHERE id % 9 = 0",
        f"INSERT INTO @ {CLAIMS.format(60, 70)}",
        "DELETE FROM @ WHERE region = 1 AND id < 30",
    ]


def mapped(mode):
    return [
        "CREATE TABLE @ (id LONG, a STRING, b STRING, region INT, who STRUCT<name: STRING, age: INT>, "
        "lines ARRAY<STRUCT<code: STRING>>, tags MAP<STRING, STRUCT<n: INT>>) USING delta PARTITIONED BY (region) "
        f"TBLPROPERTIES (delta.columnMapping.mode = '{mode}')",
        "INSERT INTO @ VALUES (1, 'a1', 'b1', 1, ('ann', 30), array(struct('x'), NULL), map('k', struct(1))), "
        "(2, 'a2', 'b2', NULL, NULL, NULL, NULL)",
        "ALTER TABLE @ RENAME COLUMN a TO c",
        "ALTER TABLE @ RENAME COLUMN b TO a",
        "ALTER TABLE @ RENAME COLUMN c TO b",
        "ALTER TABLE @ ALTER COLUMN a AFTER id",  # The files and the schema of version 1, with other values.
        "ALTER TABLE @ RENAME COLUMN region TO `home region`",
        "ALTER TABLE @ RENAME COLUMN who.name TO called",
        "ALTER TABLE @ DROP COLUMNS (b, who.age)",
        "ALTER TABLE @ ADD COLUMNS (b STRING, who.age INT FIRST, lines.element.cents LONG, tags.value.m INT)",
        "INSERT INTO @ VALUES (3, 'a3', 2, (40, 'bob'), array(('y', 5L)), map('l', (2, 3)), 'b3')",
    ]


V2 = ", delta.checkpointPolicy = 'v2'"
TABLES = {
    "types": [f"CREATE TABLE @ USING delta AS {TYPES}"],
    "partition_types": [
        "CREATE TABLE @ USING delta PARTITIONED BY (flag, tiny, small, number, single, wide, amount, large, day, "
        f"instant, clock, bytes, word) AS {TYPES}"
    ],
    "widened": [
        "CREATE TABLE @ (id SHORT, a INT, b INT, c FLOAT, d DECIMAL(6, 2), e DATE, f ARRAY<INT>) USING delta "
        "TBLPROPERTIES (delta.enableTypeWidening = true, 'delta.feature.timestampNtz' = 'supported')",
        "INSERT INTO @ VALUES (1, 2, 3, 0.1, 1234.56, DATE '2026-03-04', array(1, NULL))",
        "ALTER TABLE @ ALTER COLUMN id TYPE LONG, a TYPE DOUBLE, b TYPE DECIMAL(14, 2), c TYPE DOUBLE, "
        "d TYPE DECIMAL(20, 4), e TYPE TIMESTAMP_NTZ, f.element TYPE LONG",
        "INSERT INTO @ VALUES (5000000000, 0.5, 0.25, 0.1, 0.0001, TIMESTAMP_NTZ '2026-03-04 05:06:07', array(7L))",
    ],
    "deletion_vectors": [
        "SET parquet.block.size = 4096",
        "CREATE TABLE @ USING delta TBLPROPERTIES (delta.enableDeletionVectors = true, delta.enableRowTracking = true, "
        f"delta.enableChangeDataFeed = true) AS {CLAIMS.format(0, 3000)}",
        f"INSERT INTO @ {CLAIMS.format(3000, 3500)}",
        "DELETE FROM @ WHERE id % 7 = 0",
        "DELETE FROM @ WHERE id BETWEEN 500 AND 1900",
        "UPDATE @ SET note = 'reopened' WHERE id % 100 = 1",
        "RESTORE TABLE @ TO VERSION AS OF 2",
        "OPTIMIZE @",
    ],
    "classic": checkpointed(", delta.checkpoint.writeStatsAsJson = false"),
    "multi_part": ["SET spark.databricks.delta.checkpoint.partSize = 5", *checkpointed("")],
    "v2_json": checkpointed(V2 + ", delta.enableDeletionVectors = true"),
    "v2_parquet": ["SET spark.databricks.delta.checkpointV2.topLevelFileFormat = parquet", *checkpointed(V2)],
    "by_name": mapped("name"),
    "by_id": mapped("id"),
}
WITHOUT_ANSWERS = {
    "variant": "CREATE TABLE @ USING delta AS SELECT 1 AS id, parse_json('[1]') AS details",
    "clone": "CREATE TABLE @ SHALLOW CLONE delta.`{tables}/types`",
}


def write(spark, folder):
    def run(name, statement):
        spark.sql(statement.replace("@", f"delta.`{folder}/tables/{name}`"))

    def save(rows, answer):
        spark.conf.set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
        rows.coalesce(1).write.parquet(f"{folder}/answer", mode="overwrite", compression="none")
        answer.parent.mkdir(parents=True, exist_ok=True)
        next(folder.glob("answer/*.parquet")).rename(answer)
        spark.conf.unset("spark.sql.parquet.outputTimestampType")

    for name, statements in TABLES.items():
        for statement in statements:
            run(name, statement)
        for commit in folder.glob(f"tables/{name}/_delta_log/{'[0-9]' * 20}.json"):
            version = int(commit.stem)
            rows = spark.read.format("delta").option("versionAsOf", version).load(f"{folder}/tables/{name}")
            save(rows, folder / f"answers/{name}/{version}.parquet")
    for name, statement in WITHOUT_ANSWERS.items():
        run(name, statement.format(tables=folder / "tables"))


def without_hadoops_checksums(member):
    return None if Path(member.name).name.startswith(".") else member


if __name__ == "__main__":
    settings = {
        "spark.jars": ",".join(map(str, Path(sys.argv[1]).glob("*.jar"))),
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": 1,
        "spark.databricks.delta.snapshotPartitions": 1,
        "spark.ui.enabled": False,
    }
    session = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
    with tempfile.TemporaryDirectory() as made:
        write(session, Path(made))
        with tarfile.open(Path(__file__).with_name("spark.tar.xz"), "w:xz") as archive:
            for part in ("tables", "answers"):
                archive.add(Path(made, part), part, filter=without_hadoops_checksums)
