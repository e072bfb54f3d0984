# A list of paths with CR line ends is refused above 1 MiB

Found by later testing, by a model.

**How it showed.** "A key is longer than 1.00 MiB".

**Cause.** The list was cut at LF first, so it was one line.

**Fix.** The reader of such lists also stops at a CR.

**Tests.** `src/input/awkward_input_test.cpp`.

**Cost.** None.
