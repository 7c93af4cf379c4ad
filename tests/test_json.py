"""Newline-delimited JSON gets pinning, the refusal of partial folders and the sandbox without code of its own."""

import json

import pyarrow.parquet as pq

from harness import Cluster

WORKFLOW = """
inputs: {t: t/}
loop: {iterations: 1}
steps: {total: "SELECT count(*) AS n, sum(amount) AS amount, max(name) AS name FROM t"}
sinks: {total: {from: total}}
"""


def write(folder, files):
    (folder / "data/t").mkdir(parents=True)
    for name, text in files.items():
        (folder / "data/t" / name).write_text(text)
    (folder / "w.yaml").write_text(WORKFLOW)
    return folder / "w.yaml", folder / "data", folder / "out"


def lines(numbers, name="n"):
    return "".join(json.dumps({"amount": n, "name": name}) + "\n" for n in numbers)


def answer(out):
    (file,) = (out / "sinks/total").rglob("*.parquet")
    return pq.read_table(file).drop_columns("_version").to_pylist()


def test_json(tmp_path):
    with Cluster(tmp_path / "cluster", 2, "--memory", "512MiB", threads=2) as cluster:

        def refusal(name, files):
            refused = cluster.run(*write(tmp_path / name, files), check=False)
            assert refused.returncode
            return " ".join(refused.output.replace("│", " ").split())

        workflow, data, out = write(tmp_path / "good", {"a.ndjson": lines(range(50_000)), "b.jsonl": lines([7], "z")})
        cluster.run(workflow, data, out)
        assert answer(out) == [{"n": 50_001, "amount": sum(range(50_000)) + 7, "name": "z"}]

        # The same size and other contents: nothing that is cached of the first run may be used.
        (data / "t/b.jsonl").write_text(lines([8], "z"))
        cluster.run(workflow, data, out.with_name("again"))
        assert answer(out.with_name("again"))[0]["amount"] == sum(range(50_000)) + 8

        assert "both CSV and JSON" in refusal("mixed", {"a.ndjson": lines([1]), "b.csv": "amount,name\n1,n\n"})
        assert "hidden" in refusal("hidden", {"a.ndjson": lines([1]), "_b.ndjson": lines([2])})
        assert "damaged" in refusal("damaged", {"a.ndjson": lines([1]) + "{"})
        # 60 MB of text, which the library's inference makes a gigabyte of.
        assert "MiB of memory" in refusal("costly", {"a.ndjson": '{"amount": [' + "0," * 30_000_000 + "0]}\n"})

        cluster.run(workflow, data, out.with_name("last"))
