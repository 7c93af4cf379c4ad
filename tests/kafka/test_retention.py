"""How long a topic's cuts are kept, and on how many machines."""

from collections import Counter

from faults.fleet import Fleet, kill

from .topics import cuts_of, now_ms, rows_of


def test_a_fork_from_the_oldest_version_has_its_parents_cuts_across_refreshes(cluster, topic):
    topic.start = now_ms()
    topic.send(*[(at % 3, at) for at in range(0, 60_000, 70)])
    (topic.folder / "rates.csv").write_text("rate\n1\n")
    rates = "rates: {path: rates.csv, columns: {rate: BIGINT}, refresh: 7}"
    text = topic.workflow("endless").read_text().replace("inputs:", f"inputs:\n  {rates}")
    text = text.replace("SELECT id, total FROM live", "SELECT id, total * rate AS total FROM rates CROSS JOIN live")
    run = cluster.submit(topic.write(text + "retain: {versions: 20}"), topic.folder)
    cluster.wait_for_status(run, "versions to go", lambda it: it["oldest_version"] > 1)
    cluster.command("cancel", run)
    oldest, last = (cluster.status(run)[it] for it in ("oldest_version", "saved_version"))
    batches, cuts = {id: it for id, it in topic.by_timestamps().items() if it <= last}, cuts_of(cluster, run)
    assert topic.output(cluster, run) == rows_of(batches, after=oldest - 1)

    file = topic.write(text.replace("endless", str(last)))
    fork = cluster.command("fork", run, "--at", oldest, "--file", file).stdout.strip()
    cluster.command("delete", run)
    cluster.wait_for_phase(fork, "finished")
    assert cuts_of(cluster, fork) == cuts[1:] and topic.output(cluster, fork) == rows_of(batches, after=oldest)


def test_saved_cuts_are_on_two_machines_more_than_are_spare(broker, topic, tmp_path):
    with Fleet(tmp_path / "fleet", 6, members=1, BATON_KAFKA_BUS=broker.address, BATON_SPARE_MACHINES="2") as fleet:
        fleet.wait_for_phase(run := topic.submit(fleet, iterations=1), "finished")
        kill(fleet.workers)
        names = [it.name for worker in fleet.workers for it in worker.files() if it.parent.name.startswith(run)]
        # The head, and the segment. A file that is still being written has a longer name.
        copies = Counter(name for name in names if not name.startswith("0-0-")).most_common(2)
        assert len(copies) == 2 and all(count >= 4 for _, count in copies)
