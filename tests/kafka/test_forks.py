"""Where a fork goes on in a topic, and what a preview of a failed iteration reads."""

from harness.experiments import answers

from .test_changes import ids_of_refreshed_fork
from .topics import now_ms


def test_a_fork_that_refreshes_a_sound_topic_passes_over_no_late_record(cluster, topic):
    topic.start = now_ms()
    topic.send((0, 0), (1, 1))
    topic.await_all(cluster, run := topic.submit(cluster))
    cluster.command("cancel", run)
    late = topic.send((0, 2), (0, topic.now()), (2, 3))
    ids = ids_of_refreshed_fork(cluster, topic, run, cluster.status(run)["saved_version"])
    assert sorted(ids) == sorted(record.id for record in late)


def test_a_failed_iteration_is_not_previewed_with_records_that_came_later(cluster, topic):
    topic.send((0, 0), (0, 100))
    failing = topic.workflow(3).read_text().replace("SELECT id, total FROM", "SELECT id, 1 // (id - 2) AS total FROM")
    assert (
        cluster.wait_for_phase(run := cluster.submit(topic.write(failing), topic.folder), "failed")["saved_version"]
        == 1
    )
    preview = "preview", run, "live", "--at", 2
    assert answers(cluster, *preview) == [{"id": 2}]
    topic.send((0, 101))
    assert "batch 2 of `live`" in cluster.command(*preview, "--where", "id > 0", check=False).stderr
