# N: A line break in a column's or a file's name makes a line of its own in what a command prints

**State:** fixed. **Against:** P98.

**Found by.** An independent tester of [the fix for rows](N-cli-a-row-forged-a-line-of-an-error.md).

**How it showed.** A CSV header had a line break in a name. `baton explain`, the errors of a submission and those of `why` printed what came after it as a line of their own.
Other control characters are escaped, and so are line breaks in the nodes' logs.

**Cause.** These texts have several lines by design, and names are put into them in many places. The printer cannot tell their line breaks from its own.

**Fix.** The printer takes a list of lines (`show::Lines`). Any other text is one line, whatever is in it. The escapes that some
callers made by themselves are gone.

**Test.** `tests/test_text.py::test_nor_does_the_name_of_a_column`, and the one after it.

**Cost.** An error is now one line, also where it quotes the end of a node's log.

**Attempts that failed.** Escaping each name where it is put in, as the fix for rows did: every new message could forget it.
