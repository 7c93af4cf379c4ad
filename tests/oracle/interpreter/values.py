"""Values, rows and tables. NULL is `None`, and a value that could not be computed is `ERROR`."""

import math
from dataclasses import dataclass
from typing import NamedTuple


class _Error:
    def __repr__(self):
        return "ERROR"


ERROR = _Error()


class Row(NamedTuple):
    """A row has `failed` if a condition that decides whether it is there was an error."""

    values: tuple
    failed: bool = False


@dataclass
class Table:
    """Each of `columns` is a pair: the table's alias, and the column's name."""

    columns: list
    rows: list

    def named(self, alias, names=None):
        return Table([(alias, name) for name in names or [name for _, name in self.columns]], self.rows)

    def placeholder(self):
        """The values that stand for whichever row an erroneous key would have matched."""
        return (ERROR,) * len(self.columns)


def fitted(number):
    """An integer that needs more than 64 bits is an error."""
    return ERROR if isinstance(number, int) and not -(2**63) <= number < 2**63 else number


def settled_by(settling, values):
    """`OR` of the values if `settling` is true, else `AND`. One that settles the result hides any error."""
    values = list(values)
    return next((result for result in (settling, ERROR, None) if any(it is result for it in values)), not settling)


def aggregated(name, values, distinct=False):
    if ERROR in values:
        return ERROR
    known = [value for value in (set(values) if distinct else values) if value is not None]
    if name == "count":
        return len(known)
    if not known:
        return None
    if name == "sum":
        return math.fsum(known) if isinstance(known[0], float) else fitted(sum(known))
    return {"min": min, "max": max, "logicaland": all, "logicalor": any}[name](known)


def sort(items, keys):
    """Sorts by each of `keys`: a function that gives an item's value, whether it descends, and whether NULLs lead."""
    items = list(items)
    for value, descending, nulls_first in reversed(keys):
        nulls, known = ([it for it in items if (value(it) in (None, ERROR)) == wanted] for wanted in (True, False))
        known.sort(key=value, reverse=descending)
        items = nulls + known if nulls_first else known + nulls
    return items
