"""What a run was given, as `baton show` shows it."""

from dataclasses import dataclass
from typing import Any, Self

from ._status import _known


@dataclass(frozen=True)
class Input:
    """An input as it was fixed at submission. Of a stream, that is its first batch."""

    name: str
    path: str
    version: int | None
    """The version that is read, if it is a Delta table."""
    rows: int
    bytes: int
    file_count: int
    digest: str


@dataclass(frozen=True)
class InputFile:
    """A file as it was fixed."""

    input: str
    path: str
    bytes: int
    digest: str
    pruned: bool
    """Whether the workflow's filters have excluded it."""
    etag: str | None
    version_id: str | None

    @classmethod
    def parse(cls, answer: dict[str, Any]) -> Self:
        return cls(**_known(cls, answer))


@dataclass(frozen=True)
class Provenance:
    """All that a run's output depends on."""

    workflow: str
    """The text of the workflow file."""
    params: dict[str, bool | int | float | str]
    data: str
    inputs: tuple[Input, ...]
    parent: dict[str, Any] | None
    given_state: list[str]
    """The state tables whose rows it was given when it was forked."""
    amendments: list[dict[str, Any]]
    refreshes: list[dict[str, Any]]
    """The inputs that were fixed anew, for the versions that it still has."""

    @classmethod
    def parse(cls, answer: dict[str, Any]) -> Self:
        values = _known(cls, answer)
        values["inputs"] = tuple(Input(**_known(Input, it)) for it in answer["inputs"])
        return cls(**values)
