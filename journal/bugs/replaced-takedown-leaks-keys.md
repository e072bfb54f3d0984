# Replacing a takedown lets a slow reader print its keys

Found by a later tester, a model, in [this fix](each-read-copies-the-takedown.md).

**How it showed.** A slowed `cat` opened the table. A second takedown of the same keys was added, and the first lifted. `cat` printed all 1,000 with exit 0. 0.6.0 did not.

**Cause.** A table's view only names the list, and the client fetches it later. `lift` clears the keys unless a job needs them, and the fetch then gets an empty list with no error.

**Fix.** The leader refuses to pack a list whose takedown has lost its keys, and the reader then opens the table again.

**Test.** The case `replaced-takedown-leaks-keys`.

**Cost.** None.
