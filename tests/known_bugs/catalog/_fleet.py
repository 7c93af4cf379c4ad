"""What the scripts in this folder share: a cluster of real processes, started as an operator starts them."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
BATON = str(Path(os.environ.get("BATON", "target/release/baton")).resolve())
HELD, BUG, NOT_REACHED = 0, 1, 2
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_taken = set()


class NotReached(Exception):
    """The situation that a check is about did not come to pass."""


def main(check):
    """Runs `check(folder)`, which gives an exit code and a last line, in a temporary folder."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(NOT_REACHED))
    folder = Path(tempfile.mkdtemp(prefix="baton-catalog-"))
    try:
        code, line = check(folder)
    except NotReached as cause:
        code, line = NOT_REACHED, str(cause)
    except Exception as cause:
        traceback.print_exc()
        code, line = NOT_REACHED, f"{type(cause).__name__}: {cause}"
    finally:
        if not os.environ.get("KEEP_FOLDER"):
            shutil.rmtree(folder, ignore_errors=True)
    print(f"{['HELD', 'BUG', 'NOT REACHED'][code]}: {line}")
    sys.exit(code)


def free_address(ports=1):
    """The address of the first of so many free ports in a row, below the range of outgoing connections."""
    while True:
        first = random.randrange(5000, 9900)
        wanted = set(range(first, first + ports))
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in wanted:
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            if not wanted & _taken:
                _taken.update(wanted)
                return f"127.0.0.1:{first}"


def until(probe, seconds, gap=0.1):
    """The first true value of `probe()`, or None if there is none in time."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        if time.monotonic() > deadline:
            return None
        time.sleep(gap)
    return value


def need(what, probe, seconds=60):
    """The same, for a step of the set-up."""
    if not (value := until(probe, seconds)):
        raise NotReached(f"waited {seconds} s for {what}")
    return value


def http(address, path, method="GET", body=None, timeout=10):
    """The status code and the decoded answer, or (None, None) if none came."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(
        f"http://{address}{path}", data, {"Content-Type": "application/json"}, method=method
    )
    try:
        with _opener.open(request, timeout=timeout) as answer:
            code, text = answer.status, answer.read()
    except urllib.error.HTTPError as error:
        code, text = error.code, error.read()
    except OSError:
        return None, None
    try:
        return code, json.loads(text)
    except ValueError:
        return code, text


def postgres():
    """The tests' PostgreSQL server, for a `with` block. Its role `baton` owns the database and is no superuser."""
    sys.path.insert(0, "tests")
    from harness.postgres import Postgres

    return Postgres()


class Stream:
    """A data root with the stream `days/{iteration}/`, whose batches have one CSV row each."""

    def __init__(self, root):
        self.root, self.fed = Path(root), 0
        self.feed(1)

    def feed(self, through):
        for day in range(self.fed + 1, through + 1):
            batch = self.root / "days" / str(day)
            batch.mkdir(parents=True)
            (batch / "rows.csv").write_text(f"id\n{day}\n")
            (batch / "_SUCCESS").touch()
        self.fed = max(self.fed, through)


class Fleet:
    """A catalog and workers `w0`, `w1`, ..., each with a machine label of its own. They end with the `with` block."""

    def __init__(self, folder, workers, etcd=0, options=(), **variables):
        self.folder, self.size, self.options = Path(folder), workers, list(options)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("BATON_")} | variables
        self.members = {f"c{number}": free_address(3) for number in range(max(etcd, 1))}
        self.catalog = f"{'etcd' if etcd else 'embedded'}://{','.join(self.members.values())}"
        self.addresses, self.processes, self._all = {}, {}, []

    def __enter__(self):
        try:
            for name in self.members:
                self.start_member(name)
            names = [f"w{number}" for number in range(self.size)]
            for name in names:
                self.start(name)
            for name in names:
                self.wait_until_ready(name)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self._all:
            if process.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        for process in self._all:
            process.wait()

    def spawn(self, name, arguments, before=(), **variables):
        """Starts `baton` with these arguments in the background. Its output goes to the log of `name`."""
        with open(self.folder / f"{name}.log", "a") as log:
            command = [*map(str, before), BATON, *map(str, arguments)]
            self.processes[name] = process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.env | variables,
                start_new_session=True,
            )
        self._all.append(process)
        return process

    def start_member(self, name):
        members = ["--members", ",".join(self.members.values())] if self.catalog.startswith("etcd") else []
        self.spawn(name, ["catalog", "--dir", self.folder / name, "--listen", self.members[name], *members])

    def start(self, name, address=None, machine=None, before=(), **variables):
        address = self.addresses[name] = address or self.addresses.get(name) or free_address()
        memory = [] if "--memory" in self.options else ["--memory", "512MiB"]
        arguments = ["worker", "--dir", self.folder / name, "--name", name, "--machine", machine or f"m-{name}"]
        arguments += ["--listen", address, "--catalog", self.catalog, "--bootstrap-expect", self.size, "--threads", 1]
        self.spawn(name, [*arguments, *memory, *self.options], before, **variables)

    def is_ready(self, name):
        return http(self.addresses[name], "/ready")[0] == 200

    def wait_until_ready(self, name):
        need(f"{name} to be ready", lambda: self.is_ready(name))

    def signal(self, name, number):
        os.kill(self.processes[name].pid, number)

    def kill(self, name, wipe=False):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        if wipe:
            shutil.rmtree(self.folder / name)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def cluster(self, via=None):
        """What to give as `--cluster`: these workers, or else all that have not been killed."""
        return ",".join(self.addresses[name] for name in via or self.addresses if name in self.processes)

    def baton(self, *arguments, via=None, check=True, timeout=60):
        command = [BATON, *map(str, arguments), "--cluster", self.cluster(via)]
        done = subprocess.run(
            command, capture_output=True, text=True, env=self.env, timeout=timeout, stdin=subprocess.DEVNULL
        )
        done.output = (done.stdout + done.stderr).strip()
        if check and done.returncode:
            raise NotReached(f"`baton {arguments[0]}` failed: {done.output}")
        return done

    def submit(self, run, workflow, data, *options, **keywords):
        (file := self.folder / f"{run}.yaml").write_text(workflow)
        return self.baton("submit", file, "--data", data, "--id", run, *options, **keywords)

    def status(self, run, via=None):
        """The run's status, or `{"error": TEXT}`."""
        done = self.baton("status", run, "--json", via=via, check=False)
        return json.loads(done.stdout) if done.returncode == 0 else {"error": done.output}

    def wait_for(self, run, what, holds, seconds=60, via=None):
        return need(f"{run} {what}", lambda: holds(status := self.status(run, via)) and status, seconds)


def brief(status):
    """A status in a few words."""
    if "error" in status:
        return f"an error ({status['error']})"
    return (
        f"{status['phase']} at version {status['saved_version']} in epoch {status['epoch']}, reason: {status['reason']}"
    )
