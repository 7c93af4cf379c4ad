"""Records keep coming while the broker and the machines fail."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.fleet import Fleet

from .topics import HOUR, MINUTE, cuts_of, now_ms, offsets_of, rows_of, seen


@contextlib.contextmanager
def traffic(topic):
    """One partition is busy, one has late records, and one is mostly idle."""
    stop = threading.Event()

    def produce():
        for turn in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count()):
            topic.send(*[(0, topic.now())] * 8, (1, topic.now() - turn % 5 * 100), *[(2, 0)] * (turn % 50 == 0))

    with ThreadPoolExecutor() as pool:
        producing = pool.submit(produce)
        try:
            yield
        finally:
            stop.set()
        producing.result()


def test_each_record_counts_once_whatever_fails(broker, topic, tmp_path):
    topic.start = now_ms()
    with Fleet(tmp_path / "fleet", 4, BATON_KAFKA_BUS=broker.address) as fleet:
        run = topic.submit(fleet)

        def await_progress():
            sent = len(topic.committed)
            return fleet.wait_for_status(
                run, "more records", lambda it: it["coordinator"] and it["saved_version"] and seen(fleet, run) > sent
            )

        with traffic(topic):
            for is_coordinator in (True, False, True):
                status = await_progress()
                victim = next(it for it in status["workers"] if (it == status["coordinator"]) == is_coordinator)
                fleet.worker(victim).kill()
                await_progress()
                fleet.worker(victim).start()
            broker.kill()
            try:
                fleet.wait_for_status(run, "the reason", lambda it: "the brokers" in (it["reason"] or ""))
            finally:
                broker.start()
            await_progress()
        last = topic.await_all(fleet, run)
        fleet.command("cancel", run)
        batches = topic.by_cuts(cuts_of(fleet, run))
        assert topic.output(fleet, run) == rows_of(batches)
        calm = fleet.command("fork", run, "--at", 1, "--file", topic.workflow(last)).stdout.strip()
        fleet.wait_for_phase(calm, "finished")
        assert topic.output(fleet, calm) == rows_of(batches, after=1)


def test_so_does_each_from_now_on_whatever_its_date(broker, topic, tmp_path):
    topic.start = now_ms()
    topic.send((0, 0), (1, HOUR))
    topic.committed = []
    with Fleet(tmp_path / "fleet", 4, BATON_KAFKA_BUS=broker.address) as fleet:
        run = topic.submit(fleet, since="now")

        def send_and_await(skipped=None):
            offsets = [0, 2 * MINUTE, 0, -HOUR, 9000 * HOUR, 2 * HOUR, 300, 0]
            topic.send(*[(partition, topic.now() + it) for partition in range(3) for it in offsets[partition:]])
            return fleet.wait_for_status(
                run,
                "all records",
                lambda it: (
                    it["coordinator"] not in (None, skipped)
                    and it["saved_version"]
                    and seen(fleet, run) >= len(topic.committed)
                ),
            )

        for is_coordinator, is_killed in itertools.product((True, False), repeat=2):
            status = send_and_await()
            victim = fleet.worker(
                next(it for it in status["workers"] if (it == status["coordinator"]) == is_coordinator)
            )
            victim.kill() if is_killed else victim.pause()
            send_and_await(victim.name)
            victim.start() if is_killed else victim.wake()
        send_and_await()
        fleet.command("cancel", run)
        ends = [sum(it.partition == partition for it in topic.committed) + (partition < 2) for partition in range(3)]
        assert offsets_of(fleet, run) == ([1, 1, 0], ends)
        cuts = cuts_of(fleet, run)
        batches = {
            it.id: cut["version"]
            for cut in cuts
            for it in topic.committed
            if cut["partitions"][it.partition]["start"] <= it.offset < cut["partitions"][it.partition]["end"]
        }
        assert len(batches) == len(topic.committed) and topic.output(fleet, run) == rows_of(batches)
