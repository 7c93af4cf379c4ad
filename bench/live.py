#!/usr/bin/env python3
"""Claims from Kafka to PostgreSQL: a batch's latency, also while machines are killed, and how fast a run catches up.

bench/live.py --seconds 60
bench/live.py --seconds 200 --kill-every 60
"""

import argparse
import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import UTC, datetime
from multiprocessing import get_context
from pathlib import Path

import measure  # noqa: F401 (it goes on in the project's Python environment)

# isort: split
import pyarrow.compute as pc
from confluent_kafka import Producer

import oracle
from faults.fleet import Fleet
from harness.kafka import Kafka
from harness.postgres import Postgres

WORKFLOW = """
inputs:
  live:
    kafka: {connection: bus, topic: claims, from: "%s", every: 250ms}
    columns: {claim_id: BIGINT, provider_id: BIGINT, region: INTEGER, claim_type: VARCHAR, amount_cents: BIGINT}
    %s
loop: {iterations: %d, in_flight: 3}
state:
  thresholds:
    start: SELECT region, 400 AS cutoff FROM range(64) AS r(region)
    next: >
      SELECT region, cutoff + coalesce(greatest(-10, least(10, flagged * 1000 // claims - 10)), 0)
      FROM thresholds LEFT JOIN load USING (region)
carry:
  history:
    key: [provider_id]
    start: SELECT 0 AS provider_id, 0 AS claims, 0 AS cents WHERE false
    update: >
      SELECT provider_id, a.claims + coalesce(h.claims, 0), a.cents + coalesce(h.cents, 0)
      FROM arrivals a LEFT JOIN history h USING (provider_id)
steps:
  arrivals: SELECT provider_id, count(*) AS claims, sum(amount_cents) AS cents FROM live GROUP BY provider_id
  scored: >
    SELECT live.*, cutoff, 100 * amount_cents // coalesce(cents // claims, 90000) AS score
    FROM live LEFT JOIN history USING (provider_id) JOIN thresholds USING (region)
  load: SELECT region, count(*) AS claims, count(*) FILTER (WHERE score > cutoff) AS flagged FROM scored GROUP BY region
  flagged: SELECT * FROM scored WHERE score > cutoff
  audit: SELECT count(*) AS claims, sum(claim_id) AS ids, sum(claim_id * claim_id %% 1000003) AS squares FROM scored
sinks:
  queue: {from: flagged, order_by: [claim_id], postgres: {connection: claims}}
  audit: {from: audit, postgres: {connection: claims}}
"""
PRODUCERS = 4
TICK_S = 0.005
BATCHES_PER_SECOND = 4
# The batches of these first seconds are empty, while the producers start.
LEAD_S = 6
LEAD = LEAD_S * BATCHES_PER_SECOND


def rest_of_claim(chance: random.Random) -> bytes:
    claim = {
        "policy_id": chance.randrange(10**7),
        "provider_id": int(100_000 ** chance.random()),
        "region": int(64 * chance.random() ** 2),
        "claim_type": chance.choice(["collision", "glass", "injury", "theft", "water"]),
        "amount_cents": 1 + int(chance.lognormvariate(11, 0.8)),
        "report_delay_days": chance.randrange(60),
        "diagnosis_code": f"D{chance.randrange(9000)}",
        "channel": chance.choice(["web", "agent", "phone"]),
    }
    return json.dumps(claim)[1:].encode()


def produce(address: str, number: int, start: int, options: argparse.Namespace) -> float:
    """Sends this producer's share of the claims, each dated when it is due. Gives how far it ever fell behind."""
    chance = random.Random()
    rests = itertools.cycle([rest_of_claim(chance) for _ in range(100_003)])
    producer = Producer({"bootstrap.servers": address, "enable.idempotence": True, "compression.type": options.codec})
    ids, behind = range(number, options.rate * options.seconds, PRODUCERS), 0.0
    each = int(options.rate * TICK_S / PRODUCERS)
    for tick, first in enumerate(range(0, len(ids), each)):
        due = start + tick * TICK_S
        time.sleep(max(0, due - time.time()))
        behind, due_ms, partition = (
            max(behind, time.time() - due),
            int(due * 1000),
            chance.randrange(options.partitions),
        )
        for id in ids[first : first + each]:
            producer.produce(
                "claims", b'{"claim_id": %d, %b' % (id, next(rests)), partition=partition, timestamp=due_ms
            )
        while producer.poll(0) or len(producer) > 50_000:
            pass
    assert producer.flush() == 0
    return behind


def watch(database: Postgres, last: int) -> list[float]:
    """When each version was first seen in the database."""
    seen: list[float] = []
    with database.connect() as session:
        while len(seen) < last:
            time.sleep(0.003)
            if seen or session.execute("SELECT to_regclass('audit')").fetchone()[0]:
                [newest] = session.execute("SELECT count(*) FROM audit").fetchone()
                seen += [time.time()] * (newest - len(seen))
    return seen


def kill_machines(fleet: Fleet, run: str, start: int, options: argparse.Namespace) -> None:
    """In turn, the machine that coordinates and the one that delivers."""
    for turn, at in enumerate(range(options.kill_every // 2, options.seconds, options.kill_every)):
        time.sleep(max(0, start + at - time.time()))
        logs = fleet.folder.glob("logs/worker-*.log")
        terms = [(line, log.stem) for log in logs for line in log.read_text().splitlines() if "worker delivers" in line]
        victim = fleet.worker(max(terms)[1] if turn % 2 else fleet.status(run)["coordinator"])
        victim.kill()
        time.sleep(options.kill_every / 4)
        victim.start()


def processor_time(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:15] for pid in pids]
    return sum(map(int, itertools.chain(*fields))) / os.sysconf("SC_CLK_TCK")


def play(folder: Path, broker: Kafka, database: Postgres, fleet: Fleet, options: argparse.Namespace) -> None:
    broker.create(options.partitions, "claims")
    start, last, claims = (
        int(time.time()) + LEAD_S,
        options.seconds * BATCHES_PER_SECOND,
        options.rate * options.seconds,
    )
    values = datetime.fromtimestamp(start - LEAD_S, UTC).isoformat(), "rejects: bad" * options.rejects, LEAD + last + 8
    (workflow := folder / "live.yaml").write_text(WORKFLOW % values + "  bad: {from: bad}" * options.rejects)
    run = fleet.submit(workflow, folder)
    with ProcessPoolExecutor(PRODUCERS, get_context("spawn")) as processes, ThreadPoolExecutor() as threads:
        producers = [processes.submit(produce, broker.address, it, start, options) for it in range(PRODUCERS)]
        seen = threads.submit(watch, database, LEAD + last + 8)
        if options.kill_every:
            kill_machines(fleet, run, start, options)
        print(f"the producers were at most {max(it.result() for it in producers) * 1000:.0f} ms behind")
    cuts = [json.loads(line) for line in fleet.command("show", run, "--cuts", "--json").stdout.splitlines()]
    cuts, times = cuts[LEAD:][:last], seen.result()[LEAD:]
    for since, key in [("its cut", "at_ms"), ("its end by the clock", "until_ms")]:
        ms = sorted(1000 * at - cut[key] for at, cut in zip(times[:last], cuts, strict=True))
        print(
            f"a batch, from {since}: median {ms[last // 2]:.0f}, p99 {ms[last * 99 // 100]:.0f}, most {ms[-1]:.0f} ms"
        )
    if options.kill_every:
        late, each = (
            [1000 * at - cut["until_ms"] for at, cut in zip(times, cuts, strict=False)],
            options.kill_every * BATCHES_PER_SECOND,
        )
        print("the most around each kill:", *(f"{max(late[it : it + each]):.0f}" for it in range(0, last, each)))
    wanted = claims, sum(range(claims)), sum(id * id % 1000003 for id in range(claims))
    assert database.query("SELECT sum(claims), sum(ids), sum(squares) FROM audit") == [wanted]

    workers = [worker.process.pid for worker in fleet.workers]
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: options.cores]))
    for pid in [*workers, broker.process.pid]:
        subprocess.run(["taskset", "-apc", cores, str(pid)], capture_output=True)
    began, used = time.monotonic(), (processor_time(workers), processor_time([broker.process.pid]))
    fleet.submit(workflow, folder)
    watch(database, 2 * (LEAD + last + 8))
    seconds = time.monotonic() - began
    costs = [
        (processor_time(it) - then) / claims * 1e6
        for it, then in zip([workers, [broker.process.pid]], used, strict=True)
    ]
    print(
        f"catching up: {claims / seconds:,.0f} claims/s; {costs[0]:.2f} µs each in the workers, {costs[1]:.2f} in Kafka"
    )

    outputs = []
    for it in (run, fleet.command("fork", run, "--at", 1).stdout.strip()):
        fleet.command("results", it, "--out", folder / it, "--follow")
        outputs.append(
            {name: rows.filter(pc.field("_version") > 1) for name, rows in oracle.read_output(folder / it).items()}
        )
    delivered = database.query(
        "SELECT claim_id FROM queue WHERE _run = %s AND _version > 1 ORDER BY _version, _row", run
    )
    assert outputs[0] == outputs[1] and [id for (id,) in delivered] == outputs[1]["sinks/queue"]["claim_id"].to_pylist()
    print(f"each of {claims:,} claims once; {len(delivered):,} in the queue, as in a calm run over the same cuts")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=200_000, help="claims a second")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--kill-every", type=int, default=0, help="seconds")
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--codec", default="none")
    parser.add_argument("--rejects", action="store_true", help="also keep a table of rejects")
    parser.add_argument(
        "--cores", type=int, default=8, help="for the workers and the broker together, when catching up"
    )
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        Kafka(Path(name, "kafka"), ["-Xmx2g"]) as broker,
        Postgres() as database,
    ):
        connections = {"BATON_KAFKA_BUS": broker.address, "BATON_POSTGRES_CLAIMS": database.url}
        with Fleet(Path(name, "fleet"), 4, **connections) as fleet:
            play(Path(name), broker, database, fleet, options)


if __name__ == "__main__":
    main()
