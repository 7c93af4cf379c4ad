"""Workers and real etcd members, each started as an operator would start it, and the things that can befall them."""

import contextlib
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import warnings
from pathlib import Path

import pytest

from harness import BATON, Processes, baton, wait_for
from harness.client import Client
from harness.command import TIMEOUT_S, assert_no_panic, dying
from harness.data import made_once

from .damage import damage
from .network import Loopback

PORT = 7700
# As few machines as can carry on: two without a spare machine, and three under the default.
fewest_survivors = pytest.mark.parametrize("survivors", [pytest.param(2, marks=pytest.mark.two_survivors), 3])


class Node:
    def __init__(self, fleet, name):
        self.fleet, self.name = fleet, name
        self.host = fleet.network.add_host()
        self.address = f"{self.host}:{PORT}"
        self.dir = fleet.folder / name
        self.dir.mkdir()
        self.arguments, self.variables, self.process, self.cwd, self.binary = [], {}, None, None, BATON
        self.log, self._stall_flag = fleet.folder / "logs" / f"{name}.log", fleet.folder / f"{name}.stalled"

    def start(self):
        if self.process:
            return
        command = [*self.fleet.network.enter(self.host), self.binary, *self.arguments, "--dir", self.dir]
        command += ["--listen", self.address, *self.fleet.protection(self)]
        environment = self.fleet.processes.env | self.variables | {"STALL_FSYNC_WHILE": str(self._stall_flag)}
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment, cwd=self.cwd, start_new_session=True
            )

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def assert_alive(self):
        code = self.process.poll()
        assert code is None, f"{self.name} stopped by itself, with {code}: {self.log.read_bytes()[-600:]}"

    def kill(self):
        if not self.process:
            return
        self.assert_alive()
        with dying(f"the children of {self.name}", _family(self.process.pid)):
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None

    def stop(self):
        self.signal(signal.SIGTERM)
        self.process.wait(TIMEOUT_S)
        self.process = None

    def pause(self):
        pause([self])

    def wake(self):
        self.signal(signal.SIGCONT)

    def stall_disk(self):
        self._stall_flag.touch()

    def free_disk(self):
        self._stall_flag.unlink()

    def back_up(self):
        """Keeps a copy of the disk of a node that is down, for `restore`."""
        shutil.rmtree(self.dir.with_suffix(".old"), ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.dir, self.dir.with_suffix(".old")], check=True)

    def restore(self):
        shutil.rmtree(self.dir)
        self.dir.with_suffix(".old").rename(self.dir)

    def wipe(self):
        shutil.rmtree(self.dir)
        self.dir.mkdir()

    def files(self):
        def unless_removed(error):
            # The node removes a folder with its last file, perhaps while it is being listed.
            if not isinstance(error, FileNotFoundError):
                raise error

        found = (Path(folder, name) for folder, _, names in os.walk(self.dir, onerror=unless_removed) for name in names)
        return sorted(file for file in found if file.is_file())

    def damage(self, random):
        damage(self.files(), random)


class Fleet(Client):
    """Up and founded inside a `with` block, at whose end no node may have panicked or stopped by itself.

    Spare workers are known to clients, but are left for the test to start.
    """

    def __init__(self, folder, workers=5, *, machines=None, spares=0, members=3, threads=2, network=None, **variables):
        self._threads, self._founders = threads, workers
        self.folder, self.network, self.processes = Path(folder), network or Loopback(), Processes(**variables)
        (self.folder / "logs").mkdir(parents=True)
        self.members = [Node(self, f"catalog-{n}") for n in range(members)]
        self._members = ",".join(member.address for member in self.members)
        for member in self.members:
            member.arguments = ["catalog", "--members", self._members]
        self.workers = [self._worker(n, f"machine-{n % machines if machines else n}") for n in range(workers + spares)]
        super().__init__(",".join(worker.address for worker in self.workers), workers)
        Fleet.use_client(self, BATON)

    def use_client(self, binary):
        self.binary = binary
        if self.network.enter():
            self.binary = self.folder / "baton"
            self.binary.write_text(f'#!/bin/sh\nexec {shlex.join([*self.network.enter(), str(binary)])} "$@"\n')
            self.binary.chmod(0o755)

    def _worker(self, number, machine):
        worker = Node(self, f"worker-{number}")
        worker.machine = machine
        worker.arguments = [
            "worker",
            "--name",
            worker.name,
            "--machine",
            machine,
            "--threads",
            str(self._threads),
            "--catalog",
            f"etcd://{self._members}",
            "--bootstrap-expect",
            str(self._founders),
        ]
        return worker

    def protection(self, node):
        """The options that say whom a node lets in. A network namespace's addresses are not loopback."""
        return ["--insecure"] if self.network.enter() or node in self.members else []

    def credentials(self):
        """The variables that a client needs."""
        return {}

    def logged(self, words):
        """How often the nodes' logs have these words."""
        return sum(log.read_bytes().count(words.encode()) for log in (self.folder / "logs").iterdir())

    def metric(self, name):
        """Its sum over the workers that are up, each since it last started."""
        lines = "".join(self.scrape(worker) for worker in self.workers if worker.process).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"{name} "))

    def scrape(self, worker):
        """A worker's metrics. It asks until there is an answer, and pytest's summary says why there was none."""

        def probe():
            done = self._get("metrics", [worker], "--fail-with-body", "--show-error")
            if done.returncode == 0:
                return done.stdout
            worker.assert_alive()
            warnings.warn(f"{worker.name} gave no metrics: {done.stderr}{done.stdout[:300]}", stacklevel=1)

        return wait_for(f"the metrics of {worker.name}", probe)

    def _get(self, path, workers, *options):
        curl = [*self.network.enter(), "curl", "--silent", "--noproxy", "*", *options]
        if secured := self.credentials():
            curl += ["--cacert", secured["BATON_CA"], "--oauth2-bearer", secured["BATON_TOKEN"]]
        urls = [f"http{'s' * bool(secured)}://{worker.address}/{path}" for worker in workers]
        return subprocess.run([*curl, *urls], capture_output=True, text=True, timeout=TIMEOUT_S)

    @property
    def nodes(self):
        return self.members + self.workers

    def __enter__(self):
        try:
            start(self.members + self.workers[: self.width])
            self.wait_for_workers()
            self.wait_until_ready()
            # Two members can found the catalog. Until the third has a vote, it does not survive the loss of either.
            for member in self.members if len(self.members) > 1 else []:
                wait_for(f"{member.name} to vote", lambda log=member.log: b"part of a quorum" in log.read_bytes())
        except BaseException as failure:
            self.__exit__(failure)
            raise
        return self

    def __exit__(self, failure, *_):
        try:
            assert_no_panic(self.folder / "logs")
            if not failure:
                kill(self.nodes)
                # etcd reserves 128 MB for each member, and there are a great many fleets.
                for member in self.members:
                    shutil.rmtree(member.dir, ignore_errors=True)
        finally:
            self.processes.kill()
            self.network.close()

    def wait_for_workers(self):
        """Waits until every worker that is up answers, and lists all of them."""
        up = [worker for worker in self.workers if worker.process]
        # Whoever is asked calls all others. The first must do so again, or they still suspect those that started later.
        for worker in up * 2:

            def lists_all(asked=worker):
                listed = self._ask(asked, "status", "--workers").stdout
                return all(f'"{other.name}"' in listed for other in up)

            wait_for(f"{worker.name} to answer", lists_all)

    def wait_until_ready(self, workers=None):
        """Waits until the disk of each worker that is up counts. Before, a power cut would take it for a lost one."""
        up = [worker for worker in workers or self.others(self.members) if worker.process]
        wait_for("the workers to be ready", lambda: self._get("ready", up, "--fail", "--fail-early").returncode == 0)

    def wait_for_member(self, member):
        """Waits until a member votes: one that is still catching up refuses a linearizable read."""
        read = (
            f"import urllib.request as u; u.urlopen('http://{member.address}/v3/kv/range', b'{{\"key\": \"eA==\"}}', 2)"
        )
        command = [*self.network.enter(), sys.executable, "-c", read]
        environment = os.environ | {"no_proxy": "*"}
        wait_for(
            f"{member.name} to vote",
            lambda: not subprocess.run(command, capture_output=True, env=environment).returncode,
        )

    def ask_each(self, *arguments):
        """The answers of those workers that have one."""
        answers = [self._ask(worker, *arguments) for worker in self.workers if worker.process]
        return [json.loads(done.stdout) for done in answers if done.returncode == 0]

    def _ask(self, worker, *arguments):
        options = ["--json", "--timeout", 1, "--cluster", worker.address]
        return baton(*arguments, *options, check=False, binary=self.binary)

    def status(self, run):
        """Asks until there is an answer."""

        def probe():
            done = self.command("status", run, "--json", check=False)
            print(done.stderr, end="", file=sys.stderr)
            return done.returncode == 0 and json.loads(done.stdout)

        return wait_for(f"the status of {run}", probe)

    def worker(self, name):
        return next(worker for worker in self.workers if worker.name == name)

    def machine(self, name):
        return [worker for worker in self.workers if worker.machine == name]

    def cut(self, senders, receivers, one_way=False, only=""):
        senders, receivers = ([node.host for node in side] for side in (senders, receivers))
        self.network.drop(senders, receivers, only)
        if not one_way:
            self.network.drop(receivers, senders, only)

    def mend(self):
        self.network.heal()
        start(self.nodes)
        for node in self.nodes:
            node.wake()

    def others(self, nodes):
        return [node for node in self.nodes if node not in nodes]


def stallable_disks(cache):
    """The variables with which a fleet's `stall_disk` works."""
    return preloaded(cache, "stall_fsync")


def preloaded(cache, name):
    """The variables that load the C file of this name into every node."""

    def compile_into(folder):
        folder.mkdir()
        source = Path(__file__).with_name(f"{name}.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / f"{name}.so"], check=True)

    return {"LD_PRELOAD": str(made_once(cache / f"preload-{name}", compile_into) / f"{name}.so")}


@contextlib.contextmanager
def full(disk):
    with contextlib.suppress(OSError), (disk / "ballast").open("wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(1 << 20))
    yield
    (disk / "ballast").unlink()


def start(nodes):
    for node in nodes:
        node.start()


def pause(nodes):
    """Returns once none of their threads runs."""

    # Until the thread that gets the signal has had its turn, the others go on, and may even wake a child.
    def have_stopped():
        for node in nodes:
            node.signal(signal.SIGSTOP)
        return not any(_states(_family(node.process.pid)) & {"R", "S"} for node in nodes)

    wait_for("the nodes to freeze", have_stopped)


def kill(nodes):
    """All at one moment: none lives to see another die."""
    pause([node for node in nodes if node.process])
    for node in nodes:
        node.kill()


def _family(pid):
    children = " ".join(_of_each_thread(pid, "children")).split()
    return [pid, *(member for child in children for member in _family(child))]


def _states(pids):
    """The letters that `ps` would show for their threads."""
    return {stat.rsplit(")", 1)[1].split()[0] for pid in pids for stat in _of_each_thread(pid, "stat")}


def _of_each_thread(pid, file):
    # The process, or any of its threads, may end meanwhile.
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                yield (thread / file).read_text()
