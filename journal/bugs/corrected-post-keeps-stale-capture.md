# Corrected post keeps stale capture

Found by a tester, a model.

**How it showed.** Posting a corrected line for the same key, time, file and offset leaves the stale line too, where OutbackCDX replaces it.

**Cause.** A post only made whole lines unique, while `/delete` took the two for one capture.

**Fix.** Once a post has committed, its node looks up each line's key and time. If other lines name the same file and offset, it removes them as `/delete` does, and only then answers.
It removes them only if the posted line is still stored at the removal's place in the table's order, so neither a fault nor a rival post can leave a capture without a line. A token that may only append replaces nothing.
Hiding the older line in answers could not work, since a table does not say which is older.

**Test.** The case `corrected-post-keeps-stale-capture`, and `tests/test_outback.py`.

**Cost.** A post by a token that may write pays a look-up for each line, or one scan for neighbours. One that replaces a line pays a second merge. Between the two commits a reader sees both lines. If the removal fails, the post gets a 503 that says to send it again.
