"""The manual's examples run as they are written, once their placeholders are filled in and their fragments completed.

The tutorial and the units of a fleet have tests of their own.
"""

import re

import lightgbm
import pyarrow as pa
import pyarrow.parquet as pq
import xgboost
import yaml
from deltalake import write_deltalake
from pyiceberg.catalog.rest import RestCatalog

from harness import ROOT, Cluster
from harness.kafka import Kafka
from harness.manual import blocks, shell
from harness.postgres import Postgres
from harness.queries import rows, write
from harness.seaweed import IcebergCatalog, Seaweed
from lake.test_iceberg import store_options

CLAIMS = pa.table(
    {
        "claim_id": [1],
        "provider_id": [2],
        "region": [3],
        "amount_cents": [600_000],
        "line_items": [4],
        "channel": ["phone"],
    }
)
DAYS = {f"days/{day}/{name}": it for day in range(1, 31) for name, it in [("a.parquet", CLAIMS), ("_SUCCESS", "")]}
FILES = {"claims/a.parquet": CLAIMS, "providers/a.parquet": CLAIMS, **DAYS}


def example(page, language, words):
    (found,) = (text for text in blocks(f"docs/{page}.md", language) if words in text)
    return found


def fragment(page, words):
    return yaml.safe_load(example(page, "yaml", words))


def filled_in(script, **values):
    return re.sub(rf"\b({'|'.join(values)})\b", lambda found: str(values[found[0]]), script)


def test_the_readme(tmp_path):
    (workflow,), (_, commands) = blocks("README.md", "yaml"), blocks("README.md", "sh")
    (tmp_path / "cutoffs.yaml").write_text(workflow)
    shell(commands, tmp_path)
    assert 5_000 < pq.read_table(tmp_path / "out/sinks/review_queue").num_rows < 20_000


def test_commands_and_experiments(claims, tmp_path):
    calibrate = (ROOT / "examples/calibrate.yaml").read_text().replace("l.flagged * 400", "l.flagged * $target")
    (file := tmp_path / "calibrate.yaml").write_text(calibrate + "params: {target: 400, rate: 0.1}\n")
    script = "".join(blocks("docs/commands.md", "sh") + blocks("docs/experiments.md", "sh"))
    amendment = example("experiments", "sh", "baton amend")
    script = re.sub(r"(baton fork .*?) +#", r"fork=$(\1) #", script.replace(amendment, ""))
    with Cluster(tmp_path / "cluster", 2) as cluster:
        cluster.command("status", run := cluster.submit(file, claims), "--follow")
        flagged = cluster.command("table", run, "sinks/review_queue", "--format", "csv").stdout.splitlines()[1]
        script = script.replace("123456", flagged.split(",")[3], 1)
        shell(
            filled_in(script, RUN=run, FORK="$fork", WORKFLOW=file, ROOT=claims), tmp_path, BATON_CLUSTER=cluster.file
        )
        assert (tmp_path / "queue.csv").read_text().startswith("\ufeff_version,region,place")

        file.write_text(file.read_text().replace("iterations: 100", "iterations: endless"))
        cluster.wait_for_version(run := cluster.submit(file, claims), 41)
        shell(filled_in(amendment, RUN=run), tmp_path, BATON_CLUSTER=cluster.file)
        cluster.command("cancel", run)


def test_python(cluster, claims, tmp_path):
    code, drive = blocks("docs/python.md", "python")
    code = code.replace("10.0.0.5:7420,10.0.0.6:7420", str(cluster.file)).replace("/data/claims", str(claims))
    (tmp_path / "example.py").write_text(code + "print(cutoffs._version.nunique(), queue['_version'].min())")
    assert shell(f"python {tmp_path}/example.py", ROOT, PYTHONPATH=ROOT / "python").split() == ["100", "100"]
    state = {"weights": {"start": "SELECT 0.0 AS w", "next": {"client": ["gradient"]}}}
    descent = {"loop": {"iterations": 3}, "state": state, "steps": {"gradient": "SELECT 2 * (w - 5) AS g FROM weights"}}
    submit = f"import baton\nrun = baton.Cluster('{cluster.file}').submit({descent}, '{tmp_path}')\n"
    (tmp_path / "example.py").write_text(f"{submit}{drive}\nprint(run.state('weights').to_arrow()['w'][0])")
    assert shell(f"python {tmp_path}/example.py", ROOT, PYTHONPATH=ROOT / "python").split() == ["1.8"]


def test_the_whole_workflow(cluster, tmp_path):
    file, data = write(tmp_path, FILES, "")
    file.write_text(example("workflows", "yaml", "name: tiny"))
    cluster.run(file, data, tmp_path / "out")
    assert pq.read_table(tmp_path / "out/sinks/review_queue")["seen"].to_pylist() == list(range(24))


def test_a_run_without_an_end(cluster, tmp_path):
    query = "SELECT count(*) AS n FROM today, providers"
    cluster.wait_for_version(
        run := cluster.submit(*write(tmp_path, FILES, query, **fragment("workflows", "retain"))), 30
    )
    cluster.command("cancel", run)


def test_a_function(cluster, tmp_path):
    assert rows(cluster, *write(tmp_path, {}, "SELECT z(7, 1, 2) AS z", **fragment("workflows", "functions:"))) == [
        (3,)
    ]


def scored(cluster, folder, words, files):
    parts = fragment("workflows", words) | {"inputs": {"claims": "claims/"}, "sinks": {"out": {"from": "scored"}}}
    return rows(cluster, *write(folder, FILES | files, "", **parts))


def test_rules(cluster, tmp_path):
    assert scored(cluster, tmp_path, "rule_score", {}) == [(1, 210, [1, 2])]


def test_a_model(cluster, tmp_path):
    features = pa.concat_tables([CLAIMS] * 2).select([3, 4, 5]).to_pandas(strings_to_categorical=True)
    model = lightgbm.train({"verbose": -1, "num_threads": 1}, lightgbm.Dataset(features, [0, 1]), 1)
    options = {"objective": "multi:softprob", "num_class": 2, "nthread": 1}
    kinds = xgboost.train(options, xgboost.DMatrix(features, [0, 1], enable_categorical=True), 1)
    files = {"models/fraud.txt": model.model_to_string(), "models/kinds.json": kinds.save_raw("json").decode()}
    reasons = [{"feature": name, "contribution": 0.0} for name in features]
    assert scored(cluster, tmp_path, "models:", files) == [(1, 0.5, [0.5, 0.5], reasons)]


def test_the_options_of_a_csv_file(cluster, tmp_path):
    export = "Übersicht\nMärz\ndiagnosis;paid;day\n250.10;1,50;31.03.2026\nÄ;#N/A;01.04.2026\nSumme\n".encode("cp1252")
    query = "SELECT concat_ws(' ', diagnosis, paid, day) AS line FROM export"
    found = rows(cluster, *write(tmp_path, {"export.csv": export}, query, inputs=fragment("inputs", "export:")))
    assert found == [("250.10 1.50 2026-03-31",), ("Ä 2026-04-01",)]


def test_every_kind_of_input_and_a_delivery(tmp_path):
    write_deltalake(table := tmp_path / "data/lake/claims", CLAIMS)
    for version in range(1, 813):
        (table / f"_delta_log/{version:020}.json").write_text('{"commitInfo": {}}\n')
    (tmp_path / "catalog").mkdir()
    with IcebergCatalog(tmp_path / "catalog") as server, Postgres() as database:
        address = server.create_warehouse()
        catalog = RestCatalog("lake", uri=address, warehouse="s3://warehouse/", **store_options(server.environment))
        catalog.create_namespace("core")
        catalog.create_table("core.policies", CLAIMS.schema).append(CLAIMS)
        database.query("CREATE SCHEMA fraud; CREATE TABLE fraud.verdicts AS SELECT 1 AS claim_id")
        named = {"BATON_ICEBERG_LAKE": f"{address}?warehouse=s3://warehouse/", "BATON_POSTGRES_CLAIMS": database.url}
        with Cluster(tmp_path / "cluster", 2, **named, **server.environment) as cluster:
            state = {"thresholds": {"start": "SELECT 1 AS claim_id"}}
            rows(cluster, *write(tmp_path, {}, "SELECT 1 AS n", state=state), "--id", "calibration-7")
            parts = fragment("inputs", "last_year") | fragment("postgresql", "sinks:")
            flagged = " UNION ALL ".join(f"SELECT claim_id FROM {name}" for name in parts["inputs"])
            cluster.wait_for_delivery(cluster.submit(*write(tmp_path, FILES, "", steps={"flagged": flagged}, **parts)))
        assert database.query("SELECT claim_id FROM fraud.review_queue") == [(1,)] * 6


def test_a_topic(tmp_path):
    (tmp_path / "kafka").mkdir()
    with (
        Kafka(tmp_path / "kafka") as broker,
        Cluster(tmp_path / "cluster", 2, BATON_KAFKA_BUS=broker.address) as cluster,
    ):
        broker.create(1, "claims", **{"retention.ms": "-1", "message.timestamp.type": "CreateTime"})
        producer = broker.producer()
        producer.produce("claims", b'{"claim_id": 1, "provider_id": 2, "amount_cents": 3}', timestamp=1_798_761_600_500)
        assert producer.flush(60) == 0
        assert rows(
            cluster,
            *write(
                tmp_path,
                {},
                "SELECT claim_id, provider_id, amount_cents FROM live",
                inputs=fragment("kafka", "live:"),
            ),
        ) == [(1, 2, 3)]


def test_a_backup(tmp_path):
    (tmp_path / "s3").mkdir()
    with Seaweed(tmp_path / "s3") as s3, Cluster(tmp_path / "old", 2) as old:
        s3.client.create_bucket(Bucket="backups")
        rows(old, *write(tmp_path, {}, "SELECT 1 AS n"), "--id", "kept")
        script = filled_in(example("operations", "sh", "baton restore"), OLD=old.file)
        script = f"trap 'baton down --dir new' EXIT\n{script}baton table kept sinks/out --format csv --cluster new"
        assert "1,1" in shell(script, tmp_path, **s3.environment).split()


def test_a_secured_cluster(tmp_path):
    script = example("security", "sh", "--secure").replace("/srv/claims", str(tmp_path / "data"))
    (tmp_path / "data").mkdir()
    shell(f"trap 'baton down --dir cluster' EXIT\n{script}baton status --cluster cluster", tmp_path)
