# `sort -o` undid a `chmod`

Found by a tester, a model.

**How it showed.** A `chmod 600` of the output while the sort ran was undone at its end.

**Cause.** Access was copied only before the input was read.

**Fix.** It is copied again before the rename. Its cost was not timed.

**Test.** The case `sort-undoes-chmod`, which failed before the fix and holds after it.
