"""One run on a cluster."""

import contextlib
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from typing import Any, Literal

import pyarrow as pa

from ._command import Caller
from ._errors import BatonError, RunError
from ._files import Place, Value, as_file, state_options
from ._models import Models, model_options
from ._provenance import InputFile, Provenance
from ._rows import Rows
from ._status import Status
from ._turns import Turn, drive, turns
from ._values import as_text, set_options


class Run:
    """From `Cluster.submit` or `Cluster.run`. It goes on whether or not this process does."""

    def __init__(self, caller: Caller, status: Status) -> None:
        self._caller, self._uid, self.id = caller, status.uid, status.id

    def __repr__(self) -> str:
        return f"<run {self.id}>"

    def status(self) -> Status:
        return self._parse(self._caller.answer("status", "--", self.id))

    def show(self) -> Provenance:
        """Its workflow, its parameters, and its inputs as they were fixed."""
        answer = self._caller.answer("show", "--", self.id)
        self._check(answer["uid"])
        return Provenance.parse(answer)

    def files(self) -> list[InputFile]:
        """Every file of its inputs, as it was fixed."""
        files = [InputFile.parse(answer) for answer in self._caller.answers("show", "--files", "--", self.id)]
        self.status()  # It fails if the id has become another run's.
        return files

    def explain(self) -> dict[str, Any]:
        """Its plan, and where its time and its bytes have gone."""
        explanation = self._caller.explain(self.id)
        self.status()  # It fails if the id has become another run's.
        return explanation

    def follow(self) -> Iterator[Status]:
        """Each new status, until the run has ended and its rows are in any PostgreSQL tables that it names.

        It waits through an outage of any length. If the run fails or is cancelled, it ends with a `RunError`.
        """
        status = None
        try:
            with contextlib.closing(self._caller.answers("status", "--follow", "--", self.id)) as answers:
                for answer in answers:
                    yield (status := self._parse(answer))
        except BatonError as error:
            if status and status.phase in ("failed", "cancelled"):
                raise RunError(str(error), status) from None
            raise

    def wait(self, *, progress: bool = True) -> Status:
        """Follows the run to its end, with a progress bar. An interruption leaves it running."""
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "IProgress not found")  # Then it draws the bar as text.
            from tqdm.auto import tqdm

        with tqdm(desc=self.id, unit=" versions", disable=not progress) as bar:
            for status in self.follow():
                # With `until`, a run may finish early.
                bar.total = status.saved_version if status.phase == "finished" else status.iterations
                reasons = filter(None, [status.reason, *(delivery.reason for delivery in status.deliveries)])
                bar.update(status.saved_version - bar.n)
                line = ": ".join([status.phase, *reasons]).partition("\n")[0]
                # An error may quote data, which must not be able to control a terminal.
                bar.set_postfix_str("".join(it if it.isprintable() else ascii(it)[1:-1] for it in line))
        if status.converged is False:
            limit = f"its limit of {status.saved_version} iterations"
            warnings.warn(f"`until` was never true, and run {self.id} has ended at {limit}", stacklevel=2)
        for it in status.deliveries:
            if it.rows_not_taken:
                warnings.warn(f"a trigger kept {it.rows_not_taken} rows out of the table {it.table}", stacklevel=2)
            if it.values_adjusted:
                cause = "PostgreSQL holds no nanoseconds and no U+0000"
                if it.connection.startswith("delta."):
                    cause = "Delta holds no nanoseconds"
                warnings.warn(
                    f"{it.values_adjusted} values in the table {it.table} were adjusted: {cause}", stacklevel=2
                )
        return status

    def results(self, sink: str, version: int | Literal["newest"] | None = None) -> Rows:
        """What a sink has released so far: in every version, or in one."""
        return self._read(f"sinks/{sink}", version)

    def state(self, table: str, version: int | Literal["newest"] = "newest") -> Rows:
        """A state table in one saved version."""
        return self._read(f"state/{table}", version)

    def history(self, table: str) -> Rows:
        """A state table in every version that is saved so far."""
        return self._read(f"state/{table}", None)

    def csv(self, table: str, version: int | Literal["newest"] | None = None) -> str:
        """`sinks/NAME` or `state/NAME` for a spreadsheet, in which a text that looks like a formula stays a text."""
        text = self._table(table, version, "csv").decode()
        self.status()  # It fails if the id has become another run's.
        return text

    def preview(
        self,
        step: str,
        version: int | None = None,
        *,
        where: str | None = None,
        limit: int | None = None,
        refresh: Sequence[str] = (),
    ) -> Rows:
        """The rows of any step in a saved version, or of a carried table as that iteration read it."""
        options = _options(at=version, where=where, limit=limit, refresh=refresh, format="arrow")
        with self._caller.output("preview", *options, "--", self.id, step) as output:
            stream = output.read()
        self.status()  # It fails if the id has become another run's.
        return Rows(pa.ipc.open_stream(stream).read_all().replace_schema_metadata())

    def why(self, sink: str, key: Value | Mapping[str, Value], version: int | None = None) -> list[dict[str, Any]]:
        """The versions in which the row is in the sink, each with the state that judged it."""
        return self._why(sink, key, _options(at=version))

    def why_not(
        self, sink: str, key: Value | Mapping[str, Value], version: int | None = None, *, refresh: Sequence[str] = ()
    ) -> dict[str, Any]:
        """The `step` at which the row dropped out, with its values and the state that it met there."""
        return self._why(sink, key, ["--not", *_options(at=version, refresh=refresh)])[0]

    def diff(self, other: "Run", sink: str, key: str | Sequence[str]) -> list[dict[str, Any]]:
        """From this run's newest saved version to the other's: each row's `change`, `key`, `before`, `after`."""
        differences = list(self._caller.answers("diff", *_options(key=key), "--", self.id, other.id, sink))
        for run in (self, other):
            run.status()
        return differences

    def fork(
        self,
        version: int,
        *,
        workflow: Place | Mapping[str, Any] | None = None,
        params: Mapping[str, Value] | None = None,
        state: Mapping[str, Any] | None = None,
        models: Models | None = None,
        refresh: Sequence[str] = (),
        deliver: bool = False,
        id: str | None = None,
    ) -> "Run":
        """A new run that goes on from a saved version of this one. `state` is by table; see `amend`."""
        with (
            state_options(state or {}) as given,
            model_options(models) as sent,
            contextlib.nullcontext() if workflow is None else as_file(workflow) as file,
        ):
            options = _options(at=version, file=file, refresh=refresh, id=id, uid=self._uid) + set_options(params)
            answers = self._caller.new_runs("fork", *options, *given, *sent, *["--deliver"] * deliver, "--", self.id)
        return Run(self._caller, Status.parse(*answers))

    def amend(self, table: str, rows: Any, *, id: str | None = None) -> int:
        """Gives a state table new rows, and returns the version that has them. The same `id` again amends nothing.

        `rows` is a CSV or Parquet file, a list of dicts, or a table of Arrow, pandas or Polars.
        """
        with state_options({table: rows}) as given:
            return int(self._order("amend", *given, *_options(id=id))["version"])

    def drive(self, /, **functions: Callable[..., Any]) -> Status:
        """Gives each state table with `next: {client: [STEPS]}` its next version, until the run has ended as in `wait`.

        A table's function gets its rows and those of each step, as Arrow tables, and returns rows as `Turn.answer`
        takes them. If it raises, or its rows are refused, the run goes on waiting, and can be driven again.
        """
        drive(self.turns(), functions)
        return self.wait(progress=False)

    def turns(self) -> Generator[Turn, None, Status]:
        """The same for a caller that has a loop of its own: each iteration that waits for an answer, to the run's end.

        It waits through an outage of any length. If the run fails or is cancelled, it ends with a `RunError`.
        """
        return turns(self._caller, self.id, self._uid)

    def pause(self) -> Status:
        """Stops the run at its saved version."""
        return self._parse(self._order("pause"))

    def resume(self) -> Status:
        return self._parse(self._order("resume"))

    def cancel(self) -> Status:
        """Ends the run at its saved version. What it released stays."""
        return self._parse(self._order("cancel"))

    def redeliver(self) -> Status:
        """Delivers from the first version again, to a database that has lost the run's rows and its progress."""
        return self._parse(self._order("redeliver"))

    def delete(self, *, force: bool = False) -> None:
        """Removes the run and all that it released. Only by `force` do versions go that PostgreSQL still lacks."""
        self._order("delete", *(["--force"] if force else []))

    def _why(self, sink: str, key: Value | Mapping[str, Value], options: list[str]) -> list[dict[str, Any]]:
        terms = (
            [f"{column}={_key(value)}" for column, value in key.items()] if isinstance(key, Mapping) else [_key(key)]
        )
        answers = list(self._caller.answers("why", *options, "--", self.id, sink, *terms))
        self.status()  # It fails if the id has become another run's.
        return answers

    def _order(self, verb: str, *options: str) -> dict[str, Any]:
        return self._caller.answer(verb, *options, f"--uid={self._uid}", "--", self.id)

    def _table(self, table: str, version: int | Literal["newest"] | None, form: str) -> bytes:
        if version == "newest":
            version = max(1, self.status().saved_version)
        bounds = [] if version is None else [f"--from={version}", f"--to={version}"]
        with self._caller.output("table", f"--format={form}", *bounds, "--", self.id, table) as output:
            return output.read()

    def _read(self, table: str, version: int | Literal["newest"] | None) -> Rows:
        rows = pa.ipc.open_stream(self._table(table, version, "arrow")).read_all()
        self._check(rows.schema.metadata[b"baton.uid"].decode())
        return Rows(rows.replace_schema_metadata())

    def _parse(self, answer: dict[str, Any]) -> Status:
        self._check(answer["uid"])
        return Status.parse(answer)

    def _check(self, uid: str) -> None:
        if uid != self._uid:
            raise BatonError(f"run {self.id} was deleted, and another has its id")


def _key(value: Value | bytes) -> str:
    return value.hex() if isinstance(value, bytes) else as_text(value, "a key")


def _options(**given: str | int | Sequence[str] | None) -> list[str]:
    """`--name=value` for what is not `None`, and for each item of a list."""
    lists = {name: [it] if isinstance(it, str) or not isinstance(it, Sequence) else it for name, it in given.items()}
    return [f"--{name}={value}" for name, values in lists.items() for value in values if value is not None]
