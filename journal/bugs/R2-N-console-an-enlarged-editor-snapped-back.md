# R2-N: an enlarged editor snapped back

**State:** fixed. **Found by:** the review of the fixes for the console.

**How it showed.** A box that was dragged larger shrank at the next look at the status.

**Cause.** A redraw removed the `style` that the browser had set.

**Fix.** A redraw leaves `style` alone.

**Test.** `tests/test_console_values.py::test_a_resized_editor_keeps_its_size`.

**Cost.** None known.
