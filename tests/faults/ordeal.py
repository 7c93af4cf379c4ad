"""Plays a scene of scenes.py on this host: minutes of faults under load, and then the checker's verdict.

    cd tests && python -m faults.ordeal secured --folder /tmp/ordeal

It needs user and network namespaces. FOLDER/SCENE keeps the history and the nodes' logs, and FOLDER/cache the data and
the right answers.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import quote

from harness import BATON, claims_data, wait_for
from harness.data import made_once
from harness.postgres import Postgres
from harness.s3 import SECRET

from . import arrivals, check, fault_log, recovery
from .blows import PLANNED_AGAIN, SHARDS_MOVE
from .fleet import Fleet, stallable_disks
from .history import History
from .network import Namespaces
from .scenes import SCENES
from .secured import SecuredFleet
from .trial import HERE, Trial

REST_S, REST_AFTER_OUTAGE_S = 3, 10
TOKENS_BEGIN = "baton_ey"


class Ordeal:
    def __init__(self, scene, folder, cache, seed, earlier=BATON):
        self.scene, self.folder, self.cache, self.seed, self.earlier = scene, folder, cache, seed, earlier
        self.history = folder / "history"
        self.data = claims_data(cache, scene.claims)
        made_once(self.data / "live", lambda live: list(arrivals.hand_out(self.data, arrivals.into(live), 0)))
        self.seconds = sum(seconds + REST_S for *_, seconds in scene.faults)
        self.evidence = {}

    def play(self, network):
        scene, arrived = self.scene, self.folder / "arrivals.jsonl"
        self.folder.mkdir(parents=True)
        with contextlib.ExitStack() as stack:
            serve = self._serve_bucket if scene.s3 else self._serve_folder
            root, variables, bucket = serve(network, stack, arrived)
            settings = {"network": network, "threads": scene.threads, **scene.variables, **variables}
            settings |= stallable_disks(self.cache) | {"machines": scene.machines}
            if "record_endless.py" in scene.recorders:
                settings["BATON_KAFKA_BUS"] = f"{network.CLIENTS}:9092"
            if {"record_inputs.py", "record_endless.py"} & set(scene.recorders):
                settings["BATON_POSTGRES_CLAIMS"] = self._serve_database(stack)
            if scene.secured:
                fleet = SecuredFleet(self.folder, root, scene.workers, **settings)
            else:
                fleet = Fleet(self.folder, scene.workers, **settings)
            fleet.bucket = bucket
            for node in fleet.nodes:
                node.binary = self.earlier
            for worker in fleet.workers:
                worker.arguments += scene.options
                if scene.small_disks:
                    worker.small_disk = network.mount_small_disk(worker.dir, 1024)
            with fleet:
                recorders = self._record(fleet, root)
                self._strike(Trial(fleet, self.history, self.seed))
                for recorder in recorders:
                    recorder.terminate()
                assert not any([recorder.wait() for recorder in recorders])
        lines = [line for line in arrived.read_text().splitlines(keepends=True) if '"batch"' in line]
        (self.history / arrived.name).write_text("".join(lines))

    def _serve_folder(self, _network, stack, arrived):
        (root := self.folder / "data").mkdir()
        for table in ("claims", "policies", "providers", "days"):
            shutil.copytree(self.data / table, root / table)
        stack.callback(shutil.rmtree, root)
        self._serve([sys.executable, HERE / "arrivals.py", "--to", root / "live"], stack, arrived)
        return root, {}, None

    def _serve_bucket(self, network, stack, arrived):
        bucket = SimpleNamespace(host=network.add_host(), refusing=self.folder / "refusing")
        command = [*network.enter(bucket.host), "env", f"--chdir={HERE.parent}", sys.executable, "-m", "faults.bucket"]
        self._serve([*command, "--host", bucket.host, "--refuse-while", bucket.refusing], stack, arrived)
        variables, root = wait_for("S3", lambda: (lines := arrived.read_text().splitlines())[2:] and lines[:2])
        return root, json.loads(variables) | {"no_proxy": "*", "NO_PROXY": "*"}, bucket

    def _serve_database(self, stack):
        """Its socket is a file, which every network namespace has."""
        (server := stack.enter_context(Postgres())).folder.chmod(0o755)
        return f"postgres://baton@{quote(str(server.folder), safe='')}:{server.port}/claims"

    def _serve(self, command, stack, arrived):
        options = ["--data", self.data, "--seconds", str(self.seconds)]
        server = stack.enter_context(subprocess.Popen([*command, *options], stdout=arrived.open("w")))
        stack.callback(server.terminate)

    def _record(self, fleet, root):
        def start(script, binary, *options):
            common = ["--nodes", fleet.addresses, "--data", root, "--history", self.history, "--baton", binary]
            command = [*fleet.network.enter(), sys.executable, HERE / script, *common, *options]
            variables = (
                fleet.processes.env | fleet.credentials() | {"PYTHONPATH": str(HERE.parent), "BATON": str(BATON)}
            )
            return subprocess.Popen(list(map(str, command)), env=variables)

        load = ["--probe", "--analysts", self.scene.analysts, "--seed", self.seed, *self.scene.workflows]
        load += ["--wide", 0] * bool(self.scene.machines)
        recorders = [start("record.py", BATON, *load, *(f"--standing={workflow}" for workflow in self.scene.standing))]
        wait_for("the history", self.history.exists)
        if self.scene.secured:
            recorders.append(start("record_access.py", BATON, "--authority", fleet.authority))
        return recorders + [start(script, self.earlier) for script in self.scene.recorders]

    def _strike(self, trial):
        time.sleep(REST_S)
        for kind, blow, seconds in self.scene.faults:
            if "power cut" in kind:
                trial.fleet.wait_until_ready()
            trial.coordinator()
            steps = blow(trial)
            fault = fault_log.strike(trial.fault_log, kind, partial(next, steps), seconds, partial(next, steps, None))
            time.sleep(REST_AFTER_OUTAGE_S if fault["outage"] else REST_S)
        self.evidence = {
            "spilled bytes": int(trial.fleet.metric("baton_spilled_bytes_total")),
            "moves of shards": trial.fleet.logged(SHARDS_MOVE),
            "new plans": trial.fleet.logged(PLANNED_AGAIN),
            "secrets in logs": trial.fleet.logged(SECRET) + trial.fleet.logged(TOKENS_BEGIN),
        }

    def judge(self, times_followers=True):
        history = History(self.history)
        worker_groups = (event["value"]["workers"] for run in history.runs for event in run.answered("status"))
        evidence = self.evidence | {
            "wide worker groups": sum(len(worker_group) >= 48 for worker_group in worker_groups)
        }
        print(check.summary(history), evidence, sep="\n", flush=True)
        broken = check.broken_promises(history, self.data, self.cache) + check.broken_beside_the_load(history)
        broken += check.slow_followers(history) if times_followers else []
        broken += [
            f"a run saved nothing for {wait.seconds:.0f} s after {wait.fault}"
            for wait in recovery.waits(history)
            if wait.fault["outage"] and wait.seconds > self.scene.comeback_s
        ]
        broken += ["a log holds a secret"] * bool(evidence["secrets in logs"])
        return broken + [f"the scene had no {what}" for what in self.scene.shows if not evidence[what]]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scene", choices=SCENES)
    parser.add_argument("--folder", required=True, type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--earlier", type=Path, default=BATON, help="the binary of some clients, and of nodes until upgraded"
    )
    options = parser.parse_args()
    folder, scene = options.folder.resolve(), SCENES[options.scene]
    ordeal = Ordeal(scene, folder / options.scene, folder / "cache", options.seed, options.earlier.resolve())
    with ThreadPoolExecutor(1) as pool, contextlib.closing(Namespaces()) as network:
        for workflow in scene.workflows + scene.standing:
            pool.submit(check.answer_without_failures, workflow, ordeal.data, ordeal.cache)
        ordeal.play(network)
    broken = ordeal.judge()
    print(*broken, f"{len(broken)} broken promises", sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
