"""Inputs in S3, over HTTP: the answer is that of a folder, whatever the store or the network does."""

import contextlib
import json
import random
import shutil
import threading
import time

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import oracle
from faults.fleet import Fleet, kill, start
from faults.test_inputs import NO_COPIES, wait_for_change
from harness import ROOT, Cluster, Processes, baton, load_case, load_cases, wait_for
from harness.data import write_data
from harness.postgres import make_certificate
from harness.queries import rows_of, write
from harness.s3 import KEY, PAGES, SECRET, TOKEN, Proxy


@pytest.fixture
def cluster(proxy, tmp_path):
    with Cluster(tmp_path / "cluster", 3, BATON_LOG="debug", **NO_COPIES, **proxy.environment) as cluster:
        yield cluster
    for file in filter(lambda file: file.is_file(), cluster.folder.rglob("*")):
        assert not any(secret.encode() in file.read_bytes() for secret in (KEY, SECRET, TOKEN)), file


def at_random(share, seed=1):
    chance = random.Random(seed)
    faults = ["slow", 429, 500, 503, "hang_up", "cut_short"]
    return lambda *_: chance.choice(faults) if chance.random() < share else None


def test_every_case_about_inputs_gives_its_answer_though_requests_fail(s3, proxy, cluster, tmp_path):
    bucket, proxy.fault = s3.new_bucket(), at_random(0.15)
    for case in load_cases("inputs"):
        folder = tmp_path / case.name
        workflow, data = case.write(folder)
        s3.upload(data, bucket, f"odd ü+&=%41/{case.name}")
        cluster.run(workflow, f"s3://{bucket}/odd ü+&=%41/{case.name}/", folder / "got")
        case.check(case.answer(data, folder / "want"), folder / "got")


def test_the_fleet_keeps_to_its_window_and_gives_way_to_an_overloaded_store(s3, proxy, tmp_path):
    (data := tmp_path / "data/t").mkdir(parents=True)
    for number in range(300):
        (data / f"{number}.csv").write_text(f"id\n{number}\n")
    s3.upload(data, bucket := s3.new_bucket(), "t")
    (workflow := tmp_path / "w.yaml").write_text(
        "{inputs: {t: t/}, loop: {iterations: 1}, steps: {s: SELECT sum(id) AS ids FROM t}, sinks: {s: {from: s}}}"
    )
    room = threading.Semaphore(3)

    def serve_three_at_once(method, path):
        if method == "GET" and ".csv" in path:
            if not room.acquire(blocking=False):
                return 503, "SlowDown"
            time.sleep(0.02)
            room.release()

    proxy.fault = serve_three_at_once
    with Cluster(tmp_path / "cluster", 2, BATON_S3_WINDOW="4MiB", **NO_COPIES, **proxy.environment) as cluster:
        cluster.run(workflow, f"s3://{bucket}", tmp_path / "got")
    assert pq.read_table(tmp_path / "got/sinks/s")["ids"].to_pylist() == [sum(range(300))]
    reads = [fault for method, path, fault, _ in proxy.log if method == "GET" and ".csv" in path]
    assert 0 < len(reads) - reads.count(None) < len(reads) / 5


def test_calibrate_with_slow_and_failing_requests_and_one_that_never_ends(s3, proxy, cluster, claims, tmp_path):
    bucket, workflow = s3.new_bucket(versioned=True), ROOT / "examples/calibrate.yaml"
    for table in ("claims", "policies", "providers"):
        s3.upload(claims / table, bucket, table)
    stalls, others = ["stall"], at_random(0.3)
    proxy.fault = lambda method, path: stalls.pop() if stalls and "versionId" in path else others()
    cluster.run(workflow, f"s3://{bucket}", tmp_path / "got")
    cluster.run(workflow, claims, tmp_path / "want")
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)
    assert not stalls


def test_large_row_groups_and_csv_files_take_few_requests(s3, proxy, cluster, tmp_path):
    chance, rows = random.Random(1), 1_200_000
    columns = {
        name: pa.Array.from_buffers(pa.int64(), rows, [None, pa.py_buffer(chance.randbytes(8 * rows))]) for name in "ab"
    }
    (tmp_path / "data").mkdir()
    options = {"row_group_size": rows, "data_page_size": 64 << 10, "use_dictionary": False}
    pq.write_table(pa.table(columns), tmp_path / "data/big.parquet", **options)
    pyarrow.csv.write_csv(pa.table(columns).slice(0, 500_000), tmp_path / "data/big.csv")
    workflow = tmp_path / "workflow.yaml"
    workflow.write_text("""
        loop: {iterations: 1}
        inputs: {p: big.parquet, c: big.csv}
        steps:
          sums: SELECT count(*) n, sum(a % 999) a, sum(b % 999) b FROM (SELECT * FROM p UNION ALL SELECT * FROM c)
        sinks: {sums: {from: sums}}""")
    bucket = s3.new_bucket()
    s3.upload(tmp_path / "data", bucket, "data")
    cluster.run(workflow, f"s3://{bucket}/data", tmp_path / "got")
    cluster.run(workflow, tmp_path / "data", tmp_path / "want")
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)
    # A request for each page or block would be over 900.
    assert len(proxy.log) < 200, len(proxy.log)


@pytest.mark.parametrize("group_rows", [50_000, 1_500_000], ids=["small row groups", "one row group"])
def test_only_the_columns_that_are_read_are_fetched_and_only_once(group_rows, s3, proxy, tmp_path):
    chance, rows = random.Random(1), 1_500_000
    columns = {
        name: pa.Array.from_buffers(pa.int64(), rows, [None, pa.py_buffer(chance.randbytes(8 * rows))])
        for name in "axb"
    }
    (tmp_path / "data").mkdir()
    pq.write_table(pa.table(columns), tmp_path / "data/t.parquet", row_group_size=group_rows, use_dictionary=False)
    workflow = tmp_path / "workflow.yaml"
    workflow.write_text("""
        loop: {iterations: 1}
        inputs: {t: t.parquet}
        steps: {sums: "SELECT sum(a % 999) a, sum(b % 999) b FROM t"}
        sinks: {sums: {from: sums}}""")
    bucket = s3.new_bucket()
    s3.upload(tmp_path / "data", bucket, "data")
    with Cluster(tmp_path / "cluster", 3, BATON_S3_HEDGES="0", **NO_COPIES, **proxy.environment) as cluster:
        cluster.run(workflow, f"s3://{bucket}/data", tmp_path / "got")
        cluster.run(workflow, tmp_path / "data", tmp_path / "want")
    oracle.compare(tmp_path / "want", tmp_path / "got", exact=True)
    assert 16 * rows <= sum(request[3] for request in proxy.log) < 1.05 * 16 * rows


def test_a_late_read_is_sent_again_before_it_times_out(s3, proxy, tmp_path):
    (data := tmp_path / "data").mkdir()
    pq.write_table(pa.table({"id": [1, 2, 3]}), data / "t.parquet")
    s3.upload(data, bucket := s3.new_bucket(), "data")
    (workflow := tmp_path / "w.yaml").write_text(
        "{inputs: {t: t.parquet}, steps: {s: SELECT sum(id) AS ids FROM t}, sinks: {s: {from: s}}}"
    )
    first, has_second, was_overtaken = threading.Lock(), threading.Event(), []

    def hold_the_first_read(method, path):
        if method == "GET" and path.endswith("t.parquet"):
            if first.acquire(blocking=False):
                was_overtaken.append(has_second.wait(9))  # A read times out after 10 s.
            has_second.set()

    proxy.fault = hold_the_first_read
    with Cluster(tmp_path / "cluster", 2, BATON_S3_HEDGES="100", **NO_COPIES, **proxy.environment) as cluster:
        cluster.run(workflow, f"s3://{bucket}/data", tmp_path / "got")
    assert was_overtaken == [True]
    assert pq.read_table(tmp_path / "got/sinks/s")["ids"].to_pylist() == [6]


class StalledRun:
    """A run whose inputs are pinned, and which has not read them, as the store has failed since the submission."""

    def __init__(self, s3, proxy, cluster, folder, fault, versioned=False):
        self.cluster, self.folder, self.bucket = cluster, folder, s3.new_bucket(versioned)
        case = load_case("loop/carry_in_flight")
        workflow, self.data = case.write(folder)
        self.want = case.answer(self.data, folder / "want")
        for path in ("sales", "days/1"):
            s3.upload(self.data / path, self.bucket, f"data/{path}")
        # Inputs are pinned before the run exists, and their rows are read after.
        self.id = self.bucket
        proxy.fault = lambda *_: fault if cluster.command("status", self.id, check=False).returncode == 0 else None
        cluster.submit(workflow, f"s3://{self.bucket}/data", "--id", self.id)
        proxy.fault = lambda *_: fault
        cause = f"{PAGES[fault][0]} Not Found" if fault in PAGES else f"Refused{fault}"
        self.status = cluster.wait_for_status(self.id, "a reason", lambda it: cause in (it["reason"] or ""))
        assert self.status["saved_version"] == 0

    def results(self, check=True):
        return self.cluster.command("results", self.id, "--out", self.folder / "got", "--follow", check=check)


def other_sales(data):
    """A file like the first of `sales`, but for one bit."""
    original = (data / "sales/part-000.parquet").read_bytes()
    return original[:30] + bytes([original[30] ^ 1]) + original[31:]


@pytest.mark.parametrize("fault", [503, 403, "no_route", "no_bucket"])
def test_an_outage_costs_only_time_and_a_stream_is_waited_for(fault, s3, proxy, cluster, tmp_path):
    run = StalledRun(s3, proxy, cluster, tmp_path, fault)
    assert TOKEN not in json.dumps(run.status)
    proxy.fault = at_random(0.1)
    cluster.wait_for_status(run.id, "batch 2", lambda it: "days/2" in (it["reason"] or ""))
    shutil.rmtree(run.data / "days/1")
    s3.upload(run.data / "days", run.bucket, "data/days")
    run.results()
    oracle.compare(run.want, tmp_path / "got")


@pytest.mark.parametrize("fault", ["no_route", "no_bucket"])
@pytest.mark.parametrize("times", [1, 2])
def test_a_404_for_a_listing_drops_no_partition(fault, times, s3, proxy, cluster, tmp_path):
    files = {f"claims/region={it}/a.parquet": pa.table({"cents": [100]}) for it in "abc"}
    workflow, data = write(tmp_path, files, "SELECT count(cents) AS n FROM t", {"path": "claims/"})
    s3.upload(data, bucket := s3.new_bucket(), "data")
    left = [fault] * times
    proxy.fault = lambda _, asked: left.pop() if left and asked.endswith("region%3Db%2F") else None
    assert rows_of(cluster, cluster.submit(workflow, f"s3://{bucket}/data")) == [(3,)]
    assert not left


@pytest.mark.parametrize("who", [0, 1], ids=["coordinator", "other"])
def test_a_run_goes_on_without_a_worker_that_the_store_refuses(who, s3, tmp_path):
    bucket, case = s3.new_bucket(), load_case("loop/carry_in_flight")
    workflow, data = case.write(tmp_path)
    for path in ("sales", "days/1"):
        s3.upload(data / path, bucket, f"data/{path}")
    fleet = Fleet(tmp_path, 3, members=1)
    with contextlib.ExitStack() as stack:
        proxies = {worker.name: stack.enter_context(Proxy(s3)) for worker in fleet.workers}
        for worker in fleet.workers:
            worker.variables = proxies[worker.name].environment
        stack.enter_context(fleet)
        run = fleet.submit(workflow, f"s3://{bucket}/data")
        coordinator = fleet.wait_for_version(run, 1)["coordinator"]
        refused = sorted(proxies, key=lambda name: name != coordinator)[who]
        proxies[refused].fault = lambda *_: 403
        shutil.rmtree(data / "days/1")
        s3.upload(data / "days", bucket, "data/days")
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
        assert refused not in fleet.status(run)["workers"]
    oracle.compare(case.answer(case.write(tmp_path / "whole")[1], tmp_path / "want"), tmp_path / "got")


def test_a_worker_that_the_store_does_not_answer_is_named_and_left_out(s3, tmp_path):
    bucket, case = s3.new_bucket(), load_case("loop/carry_in_flight")
    workflow, data = case.write(tmp_path)
    for path in ("sales", "days/1"):
        s3.upload(data / path, bucket, f"data/{path}")
    fleet, healed = Fleet(tmp_path, 3, members=1), threading.Event()
    with contextlib.ExitStack() as stack:
        proxies = {worker.name: stack.enter_context(Proxy(s3)) for worker in fleet.workers}
        for worker in fleet.workers:
            worker.variables = proxies[worker.name].environment
        stack.callback(healed.set)
        stack.enter_context(fleet)
        run = fleet.submit(workflow, f"s3://{bucket}/data")
        cut_off = fleet.wait_for_version(run, 1)["coordinator"]
        proxies[cut_off].fault = lambda *_: healed.wait() and None
        reason = f"{cut_off} gets no answer from the object store"
        fleet.wait_for_status(run, "the reason", lambda status: status["reason"] == reason)
        shutil.rmtree(data / "days/1")
        s3.upload(data / "days", bucket, "data/days")
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
        assert cut_off not in fleet.status(run)["workers"]
    oracle.compare(case.answer(case.write(tmp_path / "whole")[1], tmp_path / "want"), tmp_path / "got")


@pytest.mark.parametrize("iterations", [3, 1_000_000])
def test_a_run_gets_past_the_silent_requests_of_another_on_its_workers_only_thread(iterations, s3, tmp_path):
    bucket, case = s3.new_bucket(), load_case("loop/carry_in_flight")
    workflow, data = case.write(tmp_path)
    for path in ("sales", "days/1"):
        s3.upload(data / path, bucket, f"data/{path}")
    (counter := tmp_path / "counter.yaml").write_text(
        f"loop: {{iterations: {iterations}}}\nsteps: {{rows: SELECT $iteration AS id}}\nsinks: {{ids: {{from: rows}}}}"
    )
    fleet, healed, is_held = Fleet(tmp_path, 3, members=1, threads=1), threading.Event(), threading.Event()
    with contextlib.ExitStack() as stack:
        proxies = {worker.name: stack.enter_context(Proxy(s3)) for worker in fleet.workers}
        for worker in fleet.workers:
            worker.variables = proxies[worker.name].environment
        stack.callback(healed.set)
        stack.enter_context(fleet)
        cut_off = fleet.wait_for_version(fleet.submit(workflow, f"s3://{bucket}/data"), 1)["coordinator"]
        fleet.addresses = ",".join(worker.address for worker in fleet.workers if worker.name != cut_off)
        proxies[cut_off].fault = lambda *_: is_held.set() or (healed.wait() and None)
        assert is_held.wait(60)
        run = fleet.submit(counter, f"s3://{bucket}/data")
        status = fleet.wait_for_phase(run, "finished") if iterations == 3 else fleet.wait_for_version(run, 3)
        assert status["epoch"] == 1 and cut_off in status["workers"]


def test_a_bucket_with_versions_gives_what_was_submitted(s3, proxy, cluster, tmp_path):
    run = StalledRun(s3, proxy, cluster, tmp_path, 403, versioned=True)
    s3.upload(run.data / "days", run.bucket, "data/days")
    s3.client.put_object(Bucket=run.bucket, Key="data/sales/part-000.parquet", Body=other_sales(run.data))
    s3.client.delete_object(Bucket=run.bucket, Key="data/sales/part-001.parquet")
    s3.client.put_object(Bucket=run.bucket, Key="data/sales/part-999.parquet", Body=b"new")
    proxy.fault = lambda *_: None
    run.results()
    oracle.compare(run.want, tmp_path / "got")
    inputs = json.loads((tmp_path / "got/.baton/show.json").read_text())["inputs"]
    shown = next(file for it in inputs for file in it["files"] if file["path"] == "sales/part-000.parquet")
    kept = s3.client.get_object(Bucket=run.bucket, Key=f"data/{shown['path']}", VersionId=shown["version_id"])
    assert (kept["ETag"], kept["Body"].read()) == (shown["etag"], (run.data / shown["path"]).read_bytes())


@pytest.mark.parametrize("change", ["overwritten", "overwritten_and_unchecked", "deleted"])
def test_without_versions_a_change_stops_the_run(change, s3, proxy, cluster, tmp_path):
    run = StalledRun(s3, proxy, cluster, tmp_path, 403)
    place = {"Bucket": run.bucket, "Key": "data/sales/part-000.parquet"}
    if change == "deleted":
        s3.client.delete_object(**place)
    else:
        s3.client.put_object(**place, Body=other_sales(run.data))
    proxy.fault = lambda *_: "ignore_conditions" if change.endswith("unchecked") else None
    how = "it is no longer in the bucket" if change == "deleted" else "it has been written again"
    status = wait_for_change(cluster, run.id, "sales/part-000.parquet")
    assert f"has changed since it became part of the run: {how}" in status["reason"] and status["saved_version"] == 0
    s3.upload(run.data, run.bucket, "data")
    run.results()
    oracle.compare(run.want, tmp_path / "got")


def test_every_object_is_pinned_though_the_first_is_older_than_the_versioning(s3, proxy, tmp_path):
    bucket, workflow = s3.new_bucket(), tmp_path / "workflow.yaml"
    workflow.write_text(
        'inputs: {claims: claims/, today: "days/{iteration}/"}\nloop: {iterations: 2}\nsinks: {total: {from: total}}\n'
        "steps: {total: 'SELECT sum(c.amount) AS total FROM claims c, today'}\n"
    )

    def put(*keys, amount=1):
        for key in keys:
            s3.client.put_object(Bucket=bucket, Key=f"data/{key}", Body=f"amount\n{amount}\n".encode())

    put("claims/000.csv")
    s3.client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    put(*(f"claims/{number:03}.csv" for number in range(1, 130)), "days/1/a.csv", "days/1/_SUCCESS")
    with Fleet(tmp_path, 2, members=1, BATON_CACHE_DISK="0", **NO_COPIES, **proxy.environment) as fleet:
        run = fleet.submit(workflow, f"s3://{bucket}/data")
        fleet.wait_for_version(run, 1)
        kill(fleet.workers)
        put("claims/000.csv", "claims/050.csv", "days/2/a.csv", "days/2/_SUCCESS", amount=7)
        start(fleet.workers)
        fleet.command("results", run, "--out", tmp_path / "got", "--follow")
    assert oracle.read_output(tmp_path / "got")["sinks/total"]["total"].to_pylist() == [130, 130]


def test_a_submission_outlasts_an_outage_and_says_what_else_is_wrong(s3, proxy, cluster, tmp_path):
    bucket, (workflow, data) = s3.new_bucket(), load_case("loop/carry_in_flight").write(tmp_path)
    s3.upload(data, bucket, "data")

    def refusal(root):
        done = cluster.command("submit", workflow, "--data", root, check=False)
        assert done.returncode and TOKEN not in done.output
        return done.output

    assert "there is no bucket" in refusal("s3://no-such-bucket/data")
    assert f"`sales` does not exist in s3://{bucket}/dat" in refusal(f"s3://{bucket}/dat")
    proxy.fault = lambda *_: 403
    assert "Refused403; check the AWS_* variables" in refusal(f"s3://{bucket}/data")

    failures = [503] * 10  # More than one request is tried.
    proxy.fault = lambda *_: failures and failures.pop()
    run = cluster.submit(workflow, f"s3://{bucket}/data")
    wait_for("the run to finish", lambda: cluster.status(run)["phase"] == "finished")


def test_a_folder_is_never_read_in_part(s3, proxy, tmp_path):
    bucket, (workflow, data) = s3.new_bucket(), load_case("loop/carry_in_flight").write(tmp_path)
    s3.upload(data, bucket, "data")
    for key, cause in {
        "sales/_delta_log/0.json": "is a Delta table",
        "sales/metadata/v1.metadata.json": "is an Iceberg table",
        ".hoodie/hoodie.properties": "which is a Hudi table",
        "sales/year=2025/a.parquet": "the partition folder `year=2025`",
        "days/1/more/a.parquet": "the folder `more`",
        "days/1//a.parquet": "holds an object whose name cannot be read",
        "days/1/a.json": "`a.json`, which is neither",
    }.items():
        s3.client.put_object(Bucket=bucket, Key=f"data/{key}", Body=b"x")
        environment = Processes(**proxy.environment).env
        assert cause in baton("check", workflow, "--data", f"s3://{bucket}/data", env=environment, check=False).output
        s3.client.delete_object(Bucket=bucket, Key=f"data/{key}")


def test_a_gateways_page_is_not_the_end_of_a_listing(s3, proxy, cluster, tmp_path):
    bucket, workflow, faults = s3.new_bucket(), tmp_path / "all.yaml", ["maintenance"]
    for number in range(3):
        s3.client.put_object(Bucket=bucket, Key=f"t/{number}.csv", Body=b"id\n1\n")
    workflow.write_text("inputs: {t: t/}\nloop: {iterations: 1}\nsinks: {t: {from: t}}")

    def fault(_, path):
        if "continuation-token" in path:
            return faults and faults.pop()
        return "short_page" if "list-type" in path else None

    proxy.fault = fault
    cluster.run(workflow, f"s3://{bucket}", tmp_path / "got")
    assert not faults and len(pq.read_table(tmp_path / "got/sinks/t")) == 3


def test_a_gateways_page_does_not_pass_for_the_end_of_a_batch(s3, proxy, cluster, tmp_path):
    bucket, workflow = s3.new_bucket(), tmp_path / "stream.yaml"
    for key in ("t/1/a.csv", "t/1/_SUCCESS", "t/2/a.csv"):
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"id\n1\n")
    workflow.write_text(
        "inputs: {t: {path: 't/{iteration}/', columns: {id: BIGINT}}}\nloop: {iterations: 2}\nsinks: {t: {from: t}}"
    )
    proxy.fault = lambda _, path: "maintenance" if path.endswith("2/_SUCCESS") else None
    run = cluster.submit(workflow, f"s3://{bucket}")
    status = cluster.wait_for_status(
        run, "batch 2", lambda it: "t/2" in (it["reason"] or "") or it["saved_version"] > 1
    )
    assert status["saved_version"] < 2
    wait_for("two looks", lambda: sum(fault == "maintenance" for _, _, fault, _ in proxy.log) >= 2)
    proxy.fault = lambda *_: None
    for key in ("t/2/b.csv", "t/2/_SUCCESS"):
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"id\n1\n")
    cluster.command("results", run, "--follow", "--out", tmp_path / "got")
    assert len(pq.read_table(tmp_path / "got/sinks/t")) == 3


def test_a_gateways_page_is_not_pinned_as_a_file_of_a_batch(s3, proxy, cluster, tmp_path):
    bucket, workflow, faults = s3.new_bucket(), tmp_path / "stream.yaml", ["maintenance"]
    for key in ("t/1/a.csv", "t/1/_SUCCESS"):
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"id\n1\n")
    workflow.write_text(
        "inputs: {t: {path: 't/{iteration}/', columns: {id: BIGINT}}}\nloop: {iterations: 2}\nsinks: {t: {from: t}}"
    )
    run = cluster.submit(workflow, f"s3://{bucket}")
    proxy.fault = lambda method, path: method == "HEAD" and path.endswith("2/a.csv") and faults and faults.pop()
    for key in ("t/2/a.csv", "t/2/_SUCCESS"):
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"id\n1\n")
    cluster.command("results", run, "--follow", "--out", tmp_path / "got")
    assert not faults and len(pq.read_table(tmp_path / "got/sinks/t")) == 2


@pytest.mark.parametrize("page", ["unmatched_page", "part_of_page"])
def test_a_gateways_page_does_not_pass_for_a_change_of_a_file(page, s3, proxy, cluster, tmp_path):
    bucket = s3.new_bucket()
    for key in ("t/1/a.csv", "t/1/_SUCCESS", "t/2/a.csv", "t/2/_SUCCESS"):
        s3.client.put_object(Bucket=bucket, Key=key, Body=b"id\n1\n")
    proxy.fault = lambda method, path: page if method == "GET" and "2/a.csv" in path else None
    (workflow := tmp_path / "w.yaml").write_text(
        "inputs: {t: {path: 't/{iteration}/', columns: {id: BIGINT}}}\nloop: {iterations: 2}\nsinks: {t: {from: t}}"
    )
    run = cluster.submit(workflow, f"s3://{bucket}")
    assert cluster.wait_for_status(run, "the page", lambda it: "2/a.csv" in (it["reason"] or ""))["phase"] != "failed"
    proxy.fault = lambda *_: None
    assert cluster.wait_for_phase(run, "finished")["saved_version"] == 2


def test_tls_is_checked_and_plain_http_must_be_asked_for(s3, proxy, tmp_path):
    bucket, (workflow, data) = s3.new_bucket(), load_case("loop/carry_in_flight").write(tmp_path)
    s3.upload(data, bucket, "data")
    authority = make_certificate(tmp_path, "store")

    def check(**variables):
        return baton("check", workflow, "--data", f"s3://{bucket}/data", env=Processes(**variables).env, check=False)

    with Proxy(s3, tmp_path / "store") as secure:
        assert check(**secure.environment, SSL_CERT_FILE=str(authority)).returncode == 0
        assert "certificate" in check(**secure.environment).output
    assert "AWS_ALLOW_HTTP" in check(**proxy.environment | {"AWS_ALLOW_HTTP": "false"}).output


def test_a_joined_input_is_fetched_while_the_other_side_is_awaited(s3, proxy, tmp_path):
    data, workflow = tmp_path / "data", tmp_path / "workflow.yaml"
    write_data(data, {"sales/": "SELECT i % 100 AS shop, i AS cents FROM range(400000) t(i)"}, files=8)
    (data / "shops.csv").write_text("shop,size\n" + "".join(f"{shop},{shop % 7}\n" for shop in range(100)))
    s3.upload(data, bucket := s3.new_bucket(), "data")
    workflow.write_text("""
        loop: {iterations: 1}
        inputs: {sales: sales/, shops: shops.csv}
        steps: {sums: "SELECT size, sum(cents) AS cents FROM sales JOIN shops USING (shop) GROUP BY size"}
        sinks: {sums: {from: sums, order_by: [size]}}""")
    cluster = Cluster(tmp_path / "cluster", 2, threads=1, BATON_SPLIT_BYTES="64KiB", **NO_COPIES, **proxy.environment)
    has_begun, has_fetched, overlaps = threading.Event(), threading.Event(), []

    def hold_the_shops(method, path):
        if any("an epoch begins" in log.read_text() for log in (cluster.folder / "logs").glob("worker*.log")):
            has_begun.set()
        if has_begun.is_set() and "sales/" in path:
            has_fetched.set()
        elif has_begun.is_set() and "shops.csv" in path:
            overlaps.append(has_fetched.wait(30))

    proxy.fault = hold_the_shops
    with cluster:
        cluster.run(workflow, f"s3://{bucket}/data", tmp_path / "got")
    oracle.run(oracle.Workflow.parse(workflow.read_text()), data, tmp_path / "want", threads=1)
    oracle.compare(tmp_path / "want", tmp_path / "got")
    assert overlaps and all(overlaps)
