"""A cluster, and one on this host to try things on."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from ._command import Caller, answers
from ._files import Place, Value, as_file
from ._run import Run
from ._status import Status
from ._sweep import Sweep


class Cluster:
    """It keeps no connection, so it is cheap to make and safe to share between threads.

    `workers` is `host:port` of one or more of them, or the path of a `cluster.json`. A secured cluster needs `ca`, the
    path of its authority's certificate, and a `token`. Left out, these three are `BATON_CLUSTER`, `BATON_CA` and
    `BATON_TOKEN`. A call gives up when the cluster has been unavailable for `timeout_s`; following a run never does.
    """

    def __init__(
        self,
        workers: Place | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: Place | None = None,
        timeout_s: int = 15,
    ) -> None:
        if workers is not None and not isinstance(workers, str | os.PathLike):
            workers = ",".join(workers)
        given = {"BATON_CLUSTER": workers, "BATON_TOKEN": token, "BATON_CA": ca}
        variables = {name: os.fspath(value) for name, value in given.items() if value is not None}
        self._caller = Caller([f"--timeout={timeout_s}"], variables)

    def submit(
        self,
        workflow: Place | Mapping[str, Any],
        data: Place,
        *,
        params: Mapping[str, Value] | None = None,
        id: str | None = None,
        workers: int | None = None,
    ) -> Run:
        """Returns once the submission is durable, or raises a `WorkflowError` with every diagnostic.

        `workflow` is the path of a YAML file, or a dict with the same keys. `data` is a folder that the workers see, or
        `s3://bucket/prefix`. The same `id` again starts no second run. `workers` is how many to spread the run over.
        `params` gives some of the workflow's parameters other values than their defaults, as `--set` does.
        """
        given = {"data": os.fspath(data), "id": id, "workers": workers}
        options = [f"--{name}={value}" for name, value in given.items() if value is not None]
        options += [f"--set={name}={value}" for name, value in (params or {}).items()]
        with as_file(workflow) as file:
            return Run(self._caller, Status.parse(*self._caller.new_runs("submit", *options, "--", file)))

    def sweep(
        self,
        workflow: Place | Mapping[str, Any],
        data: Place,
        values: Mapping[str, Sequence[Value]],
        *,
        id: str | None = None,
        workers: int | None = None,
        deliver: bool = False,
    ) -> Sweep:
        """Like `submit`, with a run for each combination of the `values`. Databases need `deliver`."""
        given = {"data": os.fspath(data), "id": id, "workers": workers}
        options = [f"--{name}={value}" for name, value in given.items() if value is not None] + ["--deliver"] * deliver
        for name, listed in values.items():
            escaped = (str(value).replace("\\", "\\\\").replace(",", "\\,") for value in listed)
            options.append(f"--set={name}={','.join(escaped)}")
        with as_file(workflow) as file:
            return Sweep(
                [(it["params"], self.run(it["id"])) for it in self._caller.new_runs("sweep", *options, "--", file)]
            )

    def run(self, id: str) -> Run:
        """A run that was submitted earlier."""
        return Run(self._caller, Status.parse(self._caller.answer("status", "--", id)))

    def runs(self) -> list[Status]:
        """Every run, the oldest first."""
        return [Status.parse(answer) for answer in self._caller.answers("status")]


@contextlib.contextmanager
def local(workers: int = 2) -> Iterator[Cluster]:
    """A cluster on this host, for the length of a `with` block. Its runs go with it."""
    with tempfile.TemporaryDirectory(prefix="baton-") as folder:
        try:
            (started,) = answers("up", f"--dir={folder}", f"--workers={workers}")
            yield Cluster(started["cluster"])
        finally:
            if Path(folder, "cluster.json").exists():
                list(answers("down", f"--dir={folder}"))


def generate(folder: Place, claims: int, *, seed: int = 1) -> None:
    """Writes made-up claims, policies and providers, as `baton gen` does."""
    list(answers("gen", f"--claims={claims}", f"--seed={seed}", "--", os.fspath(folder)))
