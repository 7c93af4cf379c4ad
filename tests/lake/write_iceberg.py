"""Makes `iceberg.tar.xz`: Iceberg tables that Spark has written and changed, and what Spark reads after each change.

    pip install 'pyspark==4.1.*'
    mvn dependency:copy -Dartifact=org.apache.iceberg:iceberg-spark-runtime-4.1_2.13:1.12.0 -DoutputDirectory=jars
    SPARK_LOCAL_IP=127.0.0.1 python -m tests.lake.write_iceberg jars

In the archive, `tables/NAME/` is a table, and `answers/NAME/N.parquet` has the rows of its `vN.metadata.json`.
"""

import sys
import tarfile
import tempfile
import uuid
from pathlib import Path

from pyspark.sql import SparkSession

from .write_with_spark import CLAIMS, TYPES

ON_READ = ", ".join(f"'write.{change}.mode' = 'merge-on-read'" for change in ("delete", "update", "merge"))


def with_deletes(version):
    return [
        f"CREATE TABLE @ USING iceberg PARTITIONED BY (region) TBLPROPERTIES ('format-version' = {version}, {ON_READ}, "
        f"'write.parquet.row-group-size-bytes' = 1000) AS {CLAIMS.format(0, 3000)}",
        "DELETE FROM @ WHERE id % 7 = 0",
        "UPDATE @ SET note = 'changed' WHERE id % 100 = 1",
        "ALTER TABLE @ ADD PARTITION FIELD bucket(2, id)",
        f"INSERT INTO @ {CLAIMS.format(3000, 3100)}",
        "DELETE FROM @ WHERE id % 5 = 0",
    ]


def delete_equal(rows, region=None):
    """Spark's SQL never writes equality deletes, so this calls the library as Flink does."""

    def change(spark, name):
        iceberg = spark._jvm.org.apache.iceberg
        table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name)
        key = table.schema().select(list(rows[0]))
        ids = spark._sc._gateway.new_array(spark._jvm.int, len(rows[0]))
        for place, column in enumerate(key.columns()):
            ids[place] = column.fieldId()
        partition = None
        if region is not None:
            partition = iceberg.data.GenericRecord.create(table.spec().partitionType()).copy({"region": region})
        file = table.io().newOutputFile(f"{table.location()}/data/{uuid.uuid4()}-equal.parquet")
        factory = (
            iceberg.data.GenericFileWriterFactory.Builder(table).equalityDeleteRowSchema(key).equalityFieldIds(ids)
        )
        writer = factory.build().newEqualityDeleteWriter(table.encryption().encrypt(file), table.spec(), partition)
        for row in rows:
            writer.write(iceberg.data.GenericRecord.create(key).copy(row))
        writer.close()
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit()

    return change


PARTITIONS = "flag, number, wide, amount, large, day, instant, clock, bytes, word"
TABLES = {
    "positions": [
        *with_deletes(2),
        "ALTER TABLE @ SET TBLPROPERTIES ('format-version' = 3)",
        "DELETE FROM @ WHERE id % 11 = 0",
    ],
    "vectors": with_deletes(3),
    "equality": [
        f"CREATE TABLE @ USING iceberg AS {CLAIMS.format(0, 200)} UNION ALL SELECT 200, 1, NULL",
        delete_equal([{"note": "claim 3"}, {"note": None}]),
        "ALTER TABLE @ ADD PARTITION FIELD region",
        f"INSERT INTO @ {CLAIMS.format(300, 500)}",
        delete_equal([{"note": "claim 4"}], region=1),
        "ALTER TABLE @ DROP PARTITION FIELD region",
        delete_equal([{"region": 2, "note": "claim 5"}]),
        "ALTER TABLE @ ALTER COLUMN region TYPE BIGINT",
        "ALTER TABLE @ RENAME COLUMN note TO remark",
    ],
    "evolved": [
        "CREATE TABLE @ USING iceberg TBLPROPERTIES ('format-version' = 1) AS SELECT 1 AS id, 'x' AS a, 'y' AS b, "
        "CAST(1.5 AS FLOAT) AS f, 1.25 AS d, named_struct('p', 1, 'q', 'z') AS s, array(named_struct('p', 2)) AS l, "
        "map('k', named_struct('p', 3)) AS m",
        "ALTER TABLE @ DROP COLUMN a",
        "ALTER TABLE @ RENAME COLUMN b TO a",
        "ALTER TABLE @ ADD COLUMNS (b STRING FIRST, s.r INT, l.element.r INT, m.value.r INT)",
        "ALTER TABLE @ RENAME COLUMN s.p TO o",
        "ALTER TABLE @ ALTER COLUMN id TYPE BIGINT, f TYPE DOUBLE, d TYPE DECIMAL(25, 2), l.element.p TYPE BIGINT",
        "INSERT INTO @ VALUES ('new', 1e10, 'y2', 0.1, 2.5, (4, 'w', 5), array((6, 7)), map('j', (8, 9)))",
    ],
    "types": [f"CREATE TABLE @ USING iceberg AS {TYPES}"],
    "partition_types": [f"CREATE TABLE @ USING iceberg PARTITIONED BY ({PARTITIONS}) AS {TYPES}"],
    "from_hive": [
        "CREATE TABLE @ (id BIGINT, note STRING, region INT) USING iceberg PARTITIONED BY (region)",
        lambda spark, _: spark.sql(CLAIMS.format(0, 9)).write.partitionBy("region").parquet(f"{tables}/from_hive/old"),
        lambda spark, name: spark.sql(f"CALL lake.system.add_files('{name}', '`parquet`.`{tables}/from_hive/old`')"),
        "ALTER TABLE @ RENAME COLUMN note TO remark",
    ],
    "orc": ["CREATE TABLE @ USING iceberg TBLPROPERTIES ('write.format.default' = 'orc') AS SELECT 1 AS id"],
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as made:
        tables = Path(made, "tables")
        settings = {
            "spark.driver.extraClassPath": ":".join(map(str, Path(sys.argv[1]).glob("*.jar"))),
            "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.lake.type": "hadoop",
            "spark.sql.catalog.lake.cache-enabled": False,
            "spark.sql.catalog.lake.warehouse": tables,
            # With it, Spark brings deleted rows back once the type of an equality delete's column is promoted.
            "spark.sql.iceberg.executor-cache.enabled": False,
            "spark.sql.warehouse.dir": made,
            "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS",
            "spark.sql.session.timeZone": "UTC",
            "spark.sql.shuffle.partitions": 1,
            "spark.ui.enabled": False,
        }
        session = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
        for table, changes in TABLES.items():
            (answers := Path(made, "answers", table)).mkdir(parents=True)
            for change in changes:
                name = f"lake.{table}"
                change(session, name) if callable(change) else session.sql(change.replace("@", name))
                session.table(name).coalesce(1).write.parquet(f"{made}/rows", mode="overwrite")
                version = (tables / table / "metadata/version-hint.text").read_text()
                next(Path(made, "rows").glob("*.parquet")).rename(answers / f"{version}.parquet")
        with tarfile.open(Path(__file__).with_name("iceberg.tar.xz"), "w:xz") as archive:
            for part in ("tables", "answers"):
                archive.add(Path(made, part), part, filter=lambda file: None if file.name.endswith(".crc") else file)
