"""Runs the `baton` command."""

import contextlib
import functools
import importlib.metadata
import json
import os
import shutil
import subprocess
import tempfile
import warnings
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from decimal import Decimal
from typing import IO, Any

from ._errors import BatonError, Diagnostic, WorkflowError

# What these commands note is what their answer leaves out.
_READERS = ("table", "preview", "why", "diff")

Started = tuple[subprocess.Popen[bytes], Callable[[], str]]


@functools.cache
def binary() -> str:
    """The one that came with this package, which need not be on the PATH: a notebook's kernel often has another."""
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("baton-dataflow") or []:
            if file.name == "baton" and os.path.isfile(file.locate()):
                return os.path.abspath(file.locate())
    if found := shutil.which("baton"):
        return found
    raise BatonError("there is no `baton` command; run `pip install .` in Baton's folder")


@contextlib.contextmanager
def process(
    *arguments: object, variables: Mapping[str, str] | None = None, pipes: Sequence[int] = ()
) -> Iterator[Started]:
    """A command with pipes for stdin and stdout, and what waits for its end. That raises its error, or gives its notes.

    It is killed if the caller gives up, as on Ctrl-C. It inherits the `pipes`.
    """
    command, environment = [binary(), *map(str, arguments)], {**os.environ, **(variables or {})}
    if any("\0" in argument for argument in command):
        raise BatonError("a parameter, a key or a name cannot hold the character U+0000")
    # A file, as a pipe that no one reads would fill up during a long outage.
    with (
        tempfile.TemporaryFile() as notes,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=notes, env=environment, pass_fds=pipes
        ) as it,
    ):

        def finish() -> str:
            it.wait()
            notes.seek(0)
            message = notes.read().decode(errors="replace").strip().removeprefix("error: ")
            if it.returncode != 0:
                raise BatonError(message or f"the `baton` command ended with the code {it.returncode}")
            return message

        try:
            yield it, finish
        except BaseException:
            it.kill()
            assert it.stdin
            with contextlib.suppress(BrokenPipeError):
                it.stdin.close()
            raise


@contextlib.contextmanager
def output(
    *arguments: object, variables: Mapping[str, str] | None = None, given: bytes = b"", pipes: Sequence[int] = ()
) -> Iterator[IO[bytes]]:
    """The stdout of a `process`, to be read to its end. It must read what is `given` on stdin before it writes much."""
    with process(*arguments, variables=variables, pipes=pipes) as (it, finish):
        assert it.stdin
        assert it.stdout
        with contextlib.suppress(BrokenPipeError), it.stdin:
            it.stdin.write(given)
        yield it.stdout
        if (message := finish()) and next(word for word in arguments if word != "--json") in _READERS:
            warnings.warn(message, stacklevel=1)


def answers(*arguments: object, variables: Mapping[str, str] | None = None) -> Generator[dict[str, Any], None, None]:
    """Each line of a command's JSON, as it comes."""
    with output("--json", *arguments, variables=variables) as lines:
        yield from (json.loads(line, parse_float=_with_every_digit) for line in lines)


def _with_every_digit(number: str) -> float | Decimal:
    return float(number) if Decimal(repr(float(number))) == Decimal(number) else Decimal(number)


def checked(given: Iterator[dict[str, Any]]) -> list[dict[str, Any]]:
    """The answers of a command that checks a workflow. If it fails, those are its diagnostics."""
    lines = []
    try:
        for line in given:
            lines.append(line)
    except BatonError as error:
        if diagnostics := [Diagnostic(it["line"], it["column"], it["cause"], it["hint"], it["file"]) for it in lines]:
            raise WorkflowError(str(error), diagnostics) from None
        raise
    return lines


class Caller:
    """Runs commands against one cluster. The token goes in their environment, where other users cannot see it."""

    def __init__(self, options: list[str], variables: dict[str, str]) -> None:
        self._options, self._variables = options, variables

    def answers(self, verb: str, *arguments: object) -> Generator[dict[str, Any], None, None]:
        return answers(verb, *self._options, *arguments, variables=self._variables)

    def answer(self, verb: str, *arguments: object) -> dict[str, Any]:
        (only,) = self.answers(verb, *arguments)
        return only

    def new_runs(self, verb: str, *arguments: object) -> list[dict[str, Any]]:
        return checked(self.answers(verb, *arguments))

    def explain(self, id: str) -> dict[str, Any]:
        (only,) = answers("explain", "--", id, variables=self._variables)
        return only

    def process(self, verb: str, *arguments: object) -> contextlib.AbstractContextManager[Started]:
        return process(verb, *self._options, *arguments, variables=self._variables)

    def output(
        self, verb: str, *arguments: object, given: bytes = b"", pipes: Sequence[int] = ()
    ) -> contextlib.AbstractContextManager[IO[bytes]]:
        return output(verb, *self._options, *arguments, variables=self._variables, given=given, pipes=pipes)
