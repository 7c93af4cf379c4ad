"""The commands do what their documentation says, on a cluster where nothing fails."""

import json
import os
import pty
import signal
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import oracle
from harness import BATON, Case, Cluster, Processes, baton, load_case, wait_for
from harness.feed import FedRun


def versions_in(out):
    return {name: sorted(set(table["_version"].to_pylist())) for name, table in oracle.read_output(out).items()}


def assert_holds_versions(out, last):
    assert versions_in(out)["state/knob"] == versions_in(out)["sinks/so_far"] == list(range(1, last + 1))


def test_a_stream_waits_for_success_and_only_saved_versions_show(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.feed(3)
    (tmp_path / "held-back/4/_SUCCESS").unlink()
    run.feed(6)
    status = cluster.wait_for_version(run.id, 3)
    assert (status["id"], status["saved_version"]) == (run.id, 3)
    assert json.loads(cluster.command("state", run.id, "--json").stdout) == {
        "version": 3,
        "tables": {"knob": [{"k": 0}]},
    }
    assert_holds_versions(run.results(), 3)

    (run.data / "days/4/_SUCCESS").touch()
    run.finish()
    oracle.compare(run.want, run.results())


def test_state_follow_gives_every_version_from_one(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(7)
    command = [BATON, "state", run.id, "--cluster", cluster.file, "--follow", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        lines = [follower.stdout.readline() for _ in range(7)]
        run.feed(run.last)
        lines += follower.stdout.readlines()
    assert follower.returncode == 0
    want = oracle.read_output(run.want)["state/knob"].to_pylist()
    assert list(map(json.loads, lines)) == [{"version": row.pop("_version"), "tables": {"knob": [row]}} for row in want]


def test_a_command_that_fails_does_not_exit_with_0_because_its_reader_has_gone(cluster, tmp_path):
    cluster.command("cancel", (run := FedRun(cluster, tmp_path)).id)
    (refused := tmp_path / "refused.yaml").write_text("steps: {s: SELEKT 1}")
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as closed:
        for command in (
            ["status", run.id, "--follow"],
            ["run", refused, "--data", run.data, "--out", tmp_path / "out"],
        ):
            assert (
                subprocess.run([BATON, *command, "--json", "--cluster", cluster.file], stdout=closed).returncode == 141
            )


def test_a_follower_of_the_status_does_not_spin_in_an_outage():
    with pytest.raises(subprocess.TimeoutExpired) as waited:
        command = [BATON, "status", "run", "--follow", "--timeout", "0", "--cluster", "127.0.0.1:1"]
        subprocess.run(command, capture_output=True, timeout=2)
    assert (waited.value.stderr or b"").count(b"waiting") < 200


def test_pause_holds_a_run_and_resume_lets_it_finish(cluster, tmp_path):
    run = FedRun(cluster, tmp_path / "paused")
    run.advance(4)
    cluster.command("pause", run.id)
    assert cluster.wait_for_phase(run.id, "paused")["reason"]
    run.feed(run.last)
    # A whole other run gives the paused one time to go on, if it is going to.
    FedRun(cluster, tmp_path / "other").advance(run.last)
    status = cluster.status(run.id)
    assert (status["phase"], status["saved_version"]) == ("paused", 4)
    cluster.command("resume", run.id)
    run.finish()


def test_cancel_keeps_what_was_released_until_delete(cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(5)
    cluster.command("cancel", run.id)
    run.feed(run.last)
    assert cluster.wait_for_phase(run.id, "cancelled")["saved_version"] == 5
    assert cluster.command("resume", run.id, check=False).returncode != 0
    assert_holds_versions(run.results(check=False), 5)
    cluster.command("delete", run.id)
    assert cluster.command("status", run.id, check=False).returncode != 0


def test_the_same_id_starts_no_second_run(cluster, tmp_path):
    run = FedRun(cluster, tmp_path, "--id", "only-once")
    run.advance(3)
    assert cluster.submit(run.workflow, run.data, "--id", "only-once") == run.id == "only-once"
    runs = [json.loads(line) for line in cluster.command("status", "--json").stdout.splitlines()]
    assert [status["saved_version"] for status in runs if status.get("id") == run.id] == [3]
    cluster.command("cancel", run.id)


def test_an_id_is_refused_for_another_workflow_or_data_root(cluster, tmp_path):
    case = load_case("loop/in_flight_1")
    (workflow, data), (_, other_data) = case.write(tmp_path / "first"), case.write(tmp_path / "second")
    edited, _ = load_case("loop/in_flight_3").write(tmp_path / "edited")
    cluster.submit(workflow, data, "--id", "taken")
    for file, root in ((edited, data), (workflow, other_data)):
        for command in (["submit"], ["run", "--out", tmp_path / "refused"]):
            refused = cluster.command(*command, file, "--data", root, "--id", "taken", check=False)
            assert refused.returncode != 0
            assert "another workflow or data root" in refused.output
    cluster.command("run", workflow, "--data", data, "--id", "taken", "--out", tmp_path / "got")
    oracle.compare(case.answer(data, tmp_path / "want"), tmp_path / "got")


def test_two_runs_never_mix_in_one_folder(cluster, tmp_path):
    first, second = (load_case(name).write(tmp_path / name) for name in ("loop/in_flight_1", "loop/in_flight_3"))
    cluster.run(*first, tmp_path / "got")
    replaced = cluster.run(*second, tmp_path / "got", check=False).returncode == 0
    case, (_, data) = (load_case("loop/in_flight_3"), second) if replaced else (load_case("loop/in_flight_1"), first)
    oracle.compare(case.answer(data, tmp_path / "want"), tmp_path / "got")


def test_a_table_without_rows_has_one_empty_file(cluster, tmp_path):
    cluster.run(*load_case("loop/sinks_that_stay_empty").write(tmp_path), tmp_path / "got")
    for table in ("sinks/never", "state/unused"):
        assert [pq.read_metadata(file).num_rows for file in (tmp_path / "got" / table).iterdir()] == [0]


def test_a_failed_run_exits_with_its_cause_and_harms_no_other(cluster, tmp_path):
    bystander = FedRun(cluster, tmp_path / "bystander")
    bystander.advance(5)
    case = load_case("failing/division_by_zero")
    workflow, data = case.write(tmp_path)
    failed = cluster.run(workflow, data, tmp_path / "got", check=False)
    assert failed.returncode != 0 and "blown" in failed.stderr
    case.check(case.answer(data, tmp_path / "want"), tmp_path / "got")
    bystander.finish()


def test_state_beyond_its_limit_suggests_carry(cluster, tmp_path):
    case = Case.parse(
        "too_large",
        """
name: too_large
inputs: {ids: ids/}
loop: {iterations: 5}
state:
  wide: {start: SELECT 'x' AS body, next: SELECT body FROM bodies}
steps:
  bodies: SELECT repeat(CAST(id * 7919 AS VARCHAR), 32) AS body FROM ids WHERE $iteration = 3
sinks:
  queue: {from: bodies}
---
data: {ids/: SELECT i AS id FROM range(100000) t(i)}
""",
    )
    status = cluster.wait_for_phase(cluster.submit(*case.write(tmp_path)), "failed")
    assert "carry" in status["reason"] and status["saved_version"] == 2


def test_a_changed_input_is_an_error_and_never_another_answer(tmp_path):
    case = load_case("inputs/stream")
    workflow, data = case.write(tmp_path)
    want = case.answer(data, tmp_path / "want")
    (data / "days/5/_SUCCESS").unlink()
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = cluster.submit(workflow, data)
        cluster.wait_for_version(run, 4)
        # A restart makes the workers read the fixed input again.
        baton("down", "--dir", cluster.folder)
        for file in (data / "shops").iterdir():
            rows = pq.read_table(file)
            pq.write_table(rows.set_column(1, "area", [["moved"] * len(rows)]), file)
        (data / "days/5/_SUCCESS").touch()
        cluster.up()
        status = cluster.wait_for_status(run, "the end", lambda status: status["phase"] in ("finished", "failed"))
        if status["phase"] == "finished":
            cluster.command("results", run, "--out", tmp_path / "got")
            oracle.compare(want, tmp_path / "got")
        else:
            assert "changed" in status["reason"] and status["saved_version"] == 4


def test_up_describes_its_nodes_and_every_worker_answers(tmp_path):
    case = load_case("loop/in_flight_3")
    with Cluster(tmp_path / "cluster", 4, "--machines", 2, "--memory", "1GiB") as cluster:
        workers = cluster.nodes("worker")
        assert len(workers) == 4 and len({node["machine"] for node in workers}) == 2
        for node in cluster.nodes():
            assert node["role"] in ("worker", "catalog") and node["name"] and Path(node["dir"]).is_dir()
            assert node["address"].startswith("127.") and node["pid"] in cluster.processes.alive()
        run = cluster.submit(*case.write(tmp_path))
        cluster.wait_for_phase(run, "finished")
        for node in workers:
            assert (
                json.loads(baton("status", run, "--cluster", node["address"], "--json").stdout)["saved_version"] == 25
            )
        before = cluster.nodes()
        cluster.up()
        assert cluster.nodes() == before, "up restarted a node that was running"


def test_one_machine_saves_nothing_and_says_why(tmp_path):
    with Cluster(tmp_path / "cluster", 3, "--machines", 1) as cluster:
        workflow, data = load_case("loop/in_flight_3").write(tmp_path)
        submitted = cluster.command("submit", workflow, "--data", data, "--id", "alone", check=False)
        if submitted.returncode != 0:
            assert "machine" in submitted.stderr
            return
        status = cluster.wait_for_status("alone", "a reason", lambda status: "machine" in (status["reason"] or ""))
        assert status["phase"] in ("queued", "paused") and not status["saved_version"]


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_run_leaves_no_process(stop, tmp_path):
    workflow, data = load_case("inputs/stream").write(tmp_path)
    (data / "days/5/_SUCCESS").unlink()
    with Processes() as processes:
        command = [BATON, "run", workflow, "--data", data, "--out", tmp_path / "got", "--workers", "3"]
        with subprocess.Popen(command, env=processes.env, start_new_session=True) as run:
            wait_for("the first rows", lambda: run.poll() is not None or any(tmp_path.glob("got/sinks/*/*.parquet")))
            assert len(processes.alive()) > 3, "the workers are not processes of their own"
            run.send_signal(stop)
        assert run.returncode != 0


def test_progress_is_plain_lines_except_on_a_terminal(tmp_path):
    workflow, data = load_case("loop/in_flight_3").write(tmp_path)
    piped = baton("run", workflow, "--data", data, "--out", tmp_path / "piped", "--workers", 2)
    assert "\x1b" not in piped.output and "host" in piped.output

    screen, terminal = pty.openpty()
    command = [BATON, "run", workflow, "--data", data, "--out", tmp_path / "shown", "--workers", "2"]
    with subprocess.Popen(command, stdout=terminal, stderr=terminal, env=os.environ | {"TERM": "xterm"}) as run:
        os.close(terminal)
        shown = b""
        with pytest.raises(OSError), open(screen, "rb", buffering=0) as reader:
            while True:
                shown += reader.read(4096)
    assert run.returncode == 0 and b"\x1b[" in shown


@pytest.mark.parametrize("command", ["status", "state", "pause", "resume", "cancel"])
def test_an_unknown_run_is_an_error(command, cluster):
    done = cluster.command(command, "no-such-run", check=False)
    assert done.returncode != 0 and "no-such-run" in done.stderr


def test_gen_writes_the_claims_tables(claims):
    def read(path):
        return pq.read_table(sorted(map(str, claims.glob(f"{path}/*.parquet"))))

    rows = read("claims")
    assert (len(rows), len(read("policies")), len(read("providers"))) == (100_000, 10_000, 100)
    assert len(read("days/*")) == len(read("offices/*/*")) == len(rows)
    assert 15 < len(read("offices/0/*")) / len(read("offices/1/*")) < 25
    busiest = max(count["counts"] for count in rows["provider_id"].value_counts().to_pylist())
    assert busiest > 5 * len(rows) / 100
