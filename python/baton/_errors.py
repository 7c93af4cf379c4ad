"""What can go wrong."""

from dataclasses import dataclass

from ._status import Status


class BatonError(Exception):
    """A call has failed. The message says what to do."""


@dataclass(frozen=True)
class Diagnostic:
    """An error in a workflow. For a dict, the place is in its JSON form, which the error's message quotes."""

    line: int
    column: int
    cause: str
    hint: str
    file: str = ""


class WorkflowError(BatonError):
    """A workflow was refused, and nothing was run."""

    def __init__(self, message: str, diagnostics: list[Diagnostic]) -> None:
        super().__init__(message)
        self.diagnostics = diagnostics


class RunError(BatonError):
    """A run has failed or was cancelled. The versions that it saved can still be read."""

    def __init__(self, message: str, status: Status) -> None:
        super().__init__(message)
        self.status = status
