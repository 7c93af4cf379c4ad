"""docs/alerts.yml and docs/dashboard.json, in a real Prometheus that scrapes a secured cluster as the manual says."""

import functools
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlencode

import yaml

from faults.test_slow_worker import slowed
from harness import ROOT, Processes, wait_for
from harness.feed import FedRun
from harness.postgres import reserve_port
from harness.secured import SecuredCluster, request

PROMETHEUS = Path(sys.prefix, "servers/bin/prometheus")
RULES = (ROOT / "docs/alerts.yml").read_text()
PANELS = json.loads((ROOT / "docs/dashboard.json").read_text())["panels"]


def configure(cluster, folder):
    (folder / "token").write_text(cluster.token("prometheus"))
    (folder / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 0s", RULES))
    addresses = [node["address"] for node in cluster.nodes("worker")]
    secured = {"scheme": "https", "tls_config": {"ca_file": str(cluster.ca)}}
    secured["authorization"] = {"credentials_file": "token"}
    jobs = [
        secured | {"job_name": path, "metrics_path": path, "static_configs": [{"targets": targets}]}
        for path, targets in [("/metrics", addresses), ("/metrics/cluster", addresses[:1])]
    ]
    # A scrape may take no longer than its interval, and one without a quorum waits for that.
    times = {"scrape_interval": "6s", "scrape_timeout": "6s", "evaluation_interval": "500ms"}
    settings = {"global": times, "rule_files": ["alerts.yml"], "scrape_configs": jobs}
    (folder / "prometheus.yml").write_text(yaml.safe_dump(json.loads(json.dumps(settings))))
    return [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/series"]


def test_the_rules_name_only_documented_metrics():
    documented = re.findall(r"`(baton_\w+)", (ROOT / "docs/operations.md").read_text())
    assert set(re.findall(r"baton_\w+", RULES)) <= set(documented)


def test_alerts_fire_for_a_slow_machine_dead_workers_a_paused_run_and_a_lost_catalog(tmp_path):
    with SecuredCluster(tmp_path, 3) as cluster, reserve_port() as reserved, Processes() as processes:
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        command = [PROMETHEUS, *configure(cluster, tmp_path), f"--web.listen-address={address}"]
        with subprocess.Popen(command, env=processes.env) as prometheus:

            def firing():
                assert prometheus.poll() is None
                try:
                    answer = request(address, "GET", "/api/v1/rules")
                except OSError:
                    return None
                groups = json.loads(answer.content)["data"]["groups"] if answer.status == 200 else []
                rules = [rule for group in groups for rule in group["rules"]]
                assert not any(rule["health"] == "err" for rule in rules), rules
                if rules and all(rule["health"] == "ok" for rule in rules):
                    return {rule["name"]: json.dumps(rule["alerts"]) for rule in rules if rule["alerts"]}
                return None

            def has_series(panel):
                query = urlencode({"query": panel["targets"][0]["expr"]})
                return json.loads(request(address, "GET", f"/api/v1/query?{query}").content)["data"]["result"]

            try:
                _, *others = cluster.nodes("worker")
                run = FedRun(cluster.analyst("ann"), cluster.data / "run")
                run.advance(1)
                wait_for("calm", lambda: firing() == {})
                for panel in PANELS:
                    wait_for(panel["title"], functools.partial(has_series, panel))
                with slowed(others[0]["pid"]):
                    wait_for(
                        "a slow machine", lambda: "of the usual speed" in (firing() or {}).get("BatonMachineSlow", "")
                    )
                for worker in others:
                    os.kill(worker["pid"], signal.SIGKILL)
                wait_for("two alerts", lambda: {"BatonWorkersDown", "BatonRunStandsStill"} <= set(firing() or {}))
                assert f"ann's run {run.id}" in firing()["BatonRunStandsStill"]
                cluster.up()
                run.finish()
                os.kill(cluster.nodes("catalog")[0]["pid"], signal.SIGKILL)
                wait_for("no quorum", lambda: "BatonNoQuorum" in (firing() or {}))
                # Without the catalog and most workers, the last one answers no scrape.
                for worker in cluster.nodes("worker")[1:]:
                    os.kill(worker["pid"], signal.SIGKILL)
                wait_for("no answer", lambda: "BatonUnwatched" in (firing() or {}))
            finally:
                prometheus.kill()
