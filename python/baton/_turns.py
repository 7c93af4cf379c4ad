"""Loop End in this process."""

import base64
import contextlib
import json
import subprocess
from collections.abc import Callable, Generator, Mapping
from typing import Any

import pyarrow as pa

from ._command import Caller
from ._errors import BatonError, RunError
from ._status import Status
from ._values import as_stream


class Turn:
    """A saved iteration that waits for the next version of the client's state tables.

    `turn[name]` is one of those, or a step that is listed for one, as an Arrow table.
    """

    def __init__(self, asked: dict[str, Any], send: Callable[[dict[str, Any]], bool]) -> None:
        self.iteration: int = asked["iteration"]
        self.tables: dict[str, list[str]] = asked["tables"]
        """The state tables to answer with, each with its steps."""
        self._send: Callable[[dict[str, Any]], bool] | None = send
        self._rows = {
            name: pa.ipc.open_stream(base64.b64decode(it["arrow"])).read_all() for name, it in asked["rows"].items()
        }

    def __repr__(self) -> str:
        return f"<turn {self.iteration} with {', '.join(self._rows)}>"

    def __getitem__(self, name: str) -> pa.Table:
        return self._rows[name]

    def answer(self, /, **tables: Any) -> bool:
        """Returns once the iteration has a durable answer, and tells whether that has these rows: the first counts.

        Each table is a list of dicts, a dict of columns, or a table of Arrow, pandas or Polars.
        """
        if self._send is None:
            raise BatonError(f"iteration {self.iteration} has been answered already")
        state = {}
        for name, rows in tables.items():
            is_empty = isinstance(rows, list) and not rows and name in self._rows
            given = self[name].slice(0, 0) if is_empty else rows
            stream = as_stream(given, f"the rows for `{name}`", self._rows.get(name))
            state[name] = {"arrow": base64.b64encode(stream).decode()}
        send, self._send = self._send, None
        return send(state)


def turns(caller: Caller, id: str, uid: str) -> Generator[Turn, None, Status]:
    """See `Run.turns`."""
    status = None
    try:
        with caller.process("drive", "--arrow", f"--uid={uid}", "--", id) as (process, finish):

            def receive() -> dict[str, Any]:
                assert process.stdout
                line = process.stdout.readline()
                if not line.endswith(b"\n"):
                    finish()
                    raise BatonError(f"the command that drives run {id} has ended")
                return dict(json.loads(line))

            def send(state: dict[str, Any]) -> bool:
                _write(process, state)
                return bool(receive()["taken"])

            while "status" not in (asked := receive()):
                yield (turn := Turn(asked, send))
                if turn._send:
                    raise BatonError(f"answer iteration {turn.iteration} before you ask for the next turn")
            status = Status.parse(asked["status"])
            finish()
    except BatonError as error:
        if status and status.phase in ("failed", "cancelled"):
            raise RunError(str(error), status) from None
        raise
    return status


def _write(process: "subprocess.Popen[bytes]", line: object) -> None:
    assert process.stdin
    if process.stdin.closed:
        raise BatonError("this turn is of a `turns()` that was closed; keep that in a variable")
    with contextlib.suppress(BrokenPipeError):
        process.stdin.write(json.dumps(line).encode() + b"\n")
        process.stdin.flush()


def drive(turns: Generator[Turn, None, Status], functions: Mapping[str, Callable[..., Any]]) -> None:
    """See `Run.drive`."""
    with contextlib.closing(turns):
        for turn in turns:
            if functions.keys() != turn.tables.keys():
                wanted = ", ".join(f"{name}=lambda {', '.join([name, *it])}: ..." for name, it in turn.tables.items())
                raise BatonError(f"this run needs `drive({wanted})`")
            given = {name: [turn[it] for it in (name, *steps)] for name, steps in turn.tables.items()}
            turn.answer(**{name: function(*given[name]) for name, function in functions.items()})
