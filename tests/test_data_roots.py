"""A workflow reads nothing outside the data roots that the operator allows."""

import shutil
import threading
import uuid
from urllib.parse import parse_qs, unquote, urlsplit

import pytest
import yaml

import oracle
from harness import baton
from harness.feed import FedRun
from harness.s3 import S3, Proxy
from harness.secured import SecuredCluster

SECRET = "classified"


@pytest.fixture(scope="module")
def confined(tmp_path_factory):
    """Beside `data/`, which is allowed, is `data-private/`, which is not."""
    folder = tmp_path_factory.mktemp("confined")
    with SecuredCluster(folder, 2, more_roots=["s3://claims/open"]) as cluster:
        cluster.private, cluster.ann = folder / "data-private", cluster.token("ann")
        for root, value in [(cluster.private, SECRET), (cluster.data, "harmless")]:
            (root / "t").mkdir(parents=True)
            (root / "t/a.csv").write_text(f"{value}\n{value} row\n")
        yield cluster
    assert SECRET not in cluster.logs()


def workflow(path="t/", query="SELECT * FROM t"):
    parts = {"inputs": {"t": path}, "loop": {"iterations": 1}, "steps": {"s": query}, "sinks": {"out": {"from": "s"}}}
    return yaml.safe_dump({"name": "w"} | parts)


def submit(cluster, root, *parts, **more):
    """Straight to the API, as the command's own checks are no defence."""
    body = {"id": uuid.uuid4().hex, "workflow": workflow(*parts, **more), "data": str(root)}
    answer = cluster.request("POST", "/v1/runs", cluster.ann, body)
    assert SECRET not in answer.content.decode()
    return answer


def cause(answer):
    assert answer.status == 422, answer.content
    return answer.json["diagnostics"][0]["cause"]


def test_roots_that_are_not_allowed(confined):
    data = confined.data
    assert submit(confined, data).status == submit(confined, data / "t", "a.csv").status == 200
    folders = [confined.private, data.parent, "/", f"{data}/../data-private", "../data-private", "/no/such/folder"]
    buckets = ["s3://other", "s3://claims", "s3://claims/opened", "s3://claims/open/../shut", "s3://claims/open/%2e%2e"]
    for root in [*folders, *buckets, f"file://{confined.private}", "synthetic:claims=10"]:
        assert "not under a data root that the operator allows" in cause(submit(confined, root)), root


def test_paths_that_climb(confined):
    for path in [
        "../data-private/t/",
        "t/../../data-private/t/",
        f"{confined.private}/t/",
        "../data-private/{iteration}/",
    ]:
        assert "leads out of the data root" in cause(submit(confined, confined.data, path)), path


def test_symbolic_links_lead_only_to_what_is_allowed(confined):
    root = confined.data / "links"
    (root / "mixed").mkdir(parents=True)
    for name, target in {
        "folder": confined.private / "t",
        "root": confined.private,
        "file.csv": confined.private / "t/a.csv",
        "mixed/b.csv": "../../../data-private/t/a.csv",
        "twice": "folder",
        "key.csv": confined.authority / "machines/127.0.0.1/node.key",
        "environment.csv": "/proc/self/environ",
        "fine": "../t",
    }.items():
        (root / name).symlink_to(target)
    paths = ["folder/", "folder/a.csv", "root/t/", "file.csv", "mixed/", "twice/", "key.csv", "environment.csv"]
    for answer in [*(submit(confined, root, path) for path in paths), submit(confined, root / "root")]:
        assert "a symbolic link leads out" in cause(answer)
    assert submit(confined, root, "fine/").status == 200


def test_a_link_that_keeps_changing_wins_no_race(confined):
    link, spare, done = confined.data / "flips", confined.data / "spare", threading.Event()

    def flip():
        while not done.is_set():
            for target in (confined.data, confined.private):
                spare.symlink_to(target / "t")
                spare.rename(link)

    # The mistake's hint names the columns of whichever file was read.
    flipper = threading.Thread(target=flip)
    flipper.start()
    try:
        answers = [submit(confined, confined.data, "flips/", "SELECT no FROM t").content for _ in range(300)]
    finally:
        done.set()
        flipper.join()
    assert any(b"harmless" in answer for answer in answers) and any(b"leads out" in answer for answer in answers)


@pytest.mark.parametrize("link", ["batch", "file"])
def test_a_later_batch_that_leads_out_fails_the_run(link, confined):
    run = FedRun(confined, confined.data / f"stream-{link}")
    run.advance(2)
    held_back = run.folder / "held-back/3"
    moved = held_back if link == "batch" else next(held_back.glob("*.parquet"))
    moved.symlink_to(shutil.move(moved, confined.private / f"{link}-{moved.name}"))
    run.feed(run.last)
    status = confined.wait_for_phase(run.id, "failed")
    assert status["saved_version"] == 2 and "a symbolic link leads out" in status["reason"]


def test_sql_reaches_no_file(confined):
    file = confined.private / "t/a.csv"
    for query in [
        f"SELECT * FROM '{file}'",
        f'SELECT * FROM "{file}"',
        f"SELECT * FROM read_csv('{file}')",
        f"SELECT read_text('{file}') AS x FROM t",
        "SELECT * FROM information_schema.df_settings",
        f"CREATE EXTERNAL TABLE x STORED AS CSV LOCATION '{file}'",
        f"COPY t TO '{confined.private}/written.csv'",
        f"SELECT * FROM t; COPY t TO '{confined.private}/written.csv'",
    ]:
        cause(submit(confined, confined.data, query=query))
    assert not (confined.private / "written.csv").exists()


def test_no_request_to_s3_leaves_the_allowed_prefix(confined, tmp_path):
    with S3() as s3, Proxy(s3) as proxy:
        bucket = s3.new_bucket()
        s3.upload(confined.data / "t", bucket, "open/t")
        for prefix in ("shut/t", "opened/t"):
            s3.upload(confined.private / "t", bucket, prefix)
        root = f"s3://{bucket}/open"
        with SecuredCluster(tmp_path, 2, more_roots=[root], **proxy.environment) as cluster:
            cluster.ann = cluster.token("ann")
            assert submit(cluster, root).status == 200
            for other in (f"{root}ed", f"s3://{bucket}/shut", f"{root}/../shut", f"{root}/%2E%2E/shut"):
                cause(submit(cluster, other))
            for climb in ("../", "%2e%2e/", "..%2F", "..\\", ".\t./", "t/../../", "?prefix=", "x&prefix=", "#/../"):
                cause(submit(cluster, root, f"{climb}shut/t/"))
                cause(submit(cluster, root, f"{climb}shut/t/a.csv"))
    for _, path, *_ in proxy.log:
        url = urlsplit(path)
        (key,) = parse_qs(url.query).get("prefix", [unquote(url.path).removeprefix(f"/{bucket}/")])
        assert key.startswith("open/") and ".." not in key.split("/"), path


def test_synthetic_data_can_be_allowed(tmp_path):
    (tmp_path / "w.yaml").write_text(workflow("claims/", "SELECT count(*) AS n FROM t"))
    with SecuredCluster(tmp_path, 2, more_roots=["synthetic:"]) as cluster:
        cluster.run(tmp_path / "w.yaml", "synthetic:claims=1000", tmp_path / "out")
    assert oracle.read_output(tmp_path / "out")["sinks/out"]["n"].to_pylist() == [1000]


def test_a_secured_cluster_needs_roots_that_hold_none_of_its_own_files(tmp_path):
    up = ["up", "--dir", tmp_path / "cluster", "--workers", 2, "--secure"]
    assert "give --allow-data" in baton(*up, check=False).stderr
    assert "keep the two apart" in baton(*up, "--allow-data", tmp_path, check=False).stderr
    baton("certs", "--dir", tmp_path / "keys", "127.0.0.1")
    worker = ["worker", "--dir", tmp_path / "w", "--listen", "127.0.0.1:0", "--catalog", "embedded://127.0.0.1:1"]
    worker += ["--tls", tmp_path / "keys/machines/127.0.0.1"]
    assert "give --allow-data" in baton(*worker, check=False).stderr
    assert "keep the two apart" in baton(*worker, "--allow-data", tmp_path / "keys", check=False).stderr
