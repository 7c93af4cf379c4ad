# S7: An escaped query hid from the audit log which versions were read

**State:** fixed. **Against:** P89.

**How it showed.** `?fr%6Fm=1&sink%73=true` was served as `?from=1&sinks=true`, and its line had no query.

**Cause.** The log compared the parameters' names before they were decoded. Padding did the same, as a field is cut to 300
bytes: escapes in the path, zeros before a number, and `/./` in a data root.

**Fix.** The query is decoded by the code that decodes it for the routes, and a request whose query is still too long to show
is refused. The path is decoded, and a data root is shown without its padding.

**Test.** `tests/test_audit.py::test_no_spelling_hides_what_was_asked_for`.

**Cost.** None known.
