"""examples/live/claims.yaml, in which only `from` is changed."""

import json

from harness import ROOT, Cluster, wait_for
from harness.experiments import answers
from harness.postgres import Postgres

from .topics import lags_of, moment, now_ms


def claim(claim_id, provider_id, region, amount_cents):
    return json.dumps(locals())


def test_thresholds_follow_the_verdicts(broker, topic, tmp_path):
    # The run begins far behind, so it passes many refreshes without waiting for any.
    topic.name, topic.start = broker.create(2, "claims"), now_ms() - 86_400_000
    example = (ROOT / "examples/live/claims.yaml").read_text()
    workflow = topic.write(example.replace("2027-01-01T00:00:00Z", moment(topic.start)))
    topic.send((0, 0, claim(1, 7, 3, 1000)), (0, 250, claim(2, 7, 3, 9000)), (1, 250, claim(3, 8, 3, 270_000)))
    topic.send((1, 300, "not a claim"))
    with (
        Postgres() as database,
        Cluster(
            tmp_path / "cluster", 3, BATON_KAFKA_BUS=broker.secure(), BATON_POSTGRES_CLAIMS=database.url
        ) as cluster,
    ):
        for line in example.splitlines():
            if line.startswith("#   CREATE"):
                database.query(line[1:])
        run = cluster.submit(workflow, tmp_path)

        def queue():
            return database.query("SELECT claim_id, score, cutoff FROM fraud.review_queue ORDER BY claim_id")

        def cutoffs():
            return {it["region"]: it["cutoff"] for it in answers(cluster, "state", run)[0]["tables"]["thresholds"]}

        status = cluster.wait_for_status(
            run, "delivery", lambda it: all((to["version"] or 0) >= 2 for to in it["deliveries"])
        )
        assert status["lag_ms"] > 0 and lags_of(cluster)[run] > 0
        assert queue() == [(2, 900, 500)]
        assert database.query("SELECT value FROM fraud.unreadable_claims") == [("not a claim",)]

        database.query("INSERT INTO fraud.verdicts VALUES (2, 3, true)")
        cluster.wait_for_status(run, "the verdict's effect", lambda _: cutoffs()[3] == 200)
        assert cutoffs()[4] == 500
        # These are like claim 3, which was let through. A new epoch looks for late records at once.
        cluster.command("pause", run)
        topic.send((0, 0, claim(4, 9, 4, 270_000)), (0, 0, claim(5, 10, 3, 270_000)))
        cluster.command("resume", run)
        wait_for("the second claim", lambda: len(queue()) > 1)
        assert queue() == [(2, 900, 500), (5, 300, 200)]
