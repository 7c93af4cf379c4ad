"""O7: A list's items or a struct's field with no type do not take the type of the other files.

What happens. pyarrow and pandas write `list<null>` for a file in which every list is empty, and the like for a
struct's field that is NULL throughout. A folder with one such file is refused: "`codes` is List(Int64), not
List(Null)". A stream fails for good on the first day on which every list happens to be empty. And where no file has
a type, the output has `list<null>` and not a list of text. The same works for a column that is not nested.

The cause is in journal/bugs/O7-untyped-field-inside-a-list-or-struct.md.
"""

import pyarrow as pa
from _common import broken, held, inconclusive, main, rows, run, table, write


def everything(folder, name, path, files, iterations=1):
    for file, values in files.items():
        write(folder / name / file, "" if values is None else pa.table({"codes": values}))
    workflow = f"""
inputs: {{claims: "{path}"}}
loop: {{iterations: {iterations}}}
steps: {{everything: SELECT * FROM claims}}
sinks: {{everything: {{from: everything}}}}
"""
    return run(folder, workflow, folder / name, "--workers", 2)


def check(folder):
    flat = everything(folder, "flat", "t/", {"t/a.parquet": [None], "t/b.parquet": [7]})
    if rows(flat.out, "everything") != [(1, 7), (1, None)]:
        inconclusive(f"a flat column with no type is not read: {flat.output[-300:]}")
    problems = []
    if everything(folder, "list", "t/", {"t/a.parquet": [[]], "t/b.parquet": [[7]]}).returncode:
        problems.append("a folder with list<null> and list<int64> is refused")
    structs = {"t/a.parquet": [{"id": 1, "note": "x"}], "t/b.parquet": [{"id": 2, "note": None}]}
    if everything(folder, "struct", "t/", structs).returncode:
        problems.append("a folder in which one file's struct has a field of NULLs is refused")
    days = {"s/1/a.parquet": [[7]], "s/1/_SUCCESS": None, "s/2/a.parquet": [[]], "s/2/_SUCCESS": None}
    if everything(folder, "stream", "s/{iteration}/", days, iterations=2).returncode:
        problems.append("a stream fails at a batch whose lists are all empty")
    alone = everything(folder, "alone", "t/", {"t/a.parquet": [[None]]})
    if alone.returncode or not pa.types.is_string(table(alone.out, "everything")["codes"].type.value_type):
        problems.append("items that no file gives a type are not VARCHAR")
    if problems:
        broken("; ".join(problems))
    held("a nested field with no type takes the type of the other files, or else VARCHAR")


main(check)
