# Merge counts dropped input as changed

Found by a tester, a model. **It is open.**

**How it showed.** If a `merge`'s `--remove` list has over 1,000 keys and names lines of its own input, the report counts those lines as both added and removed, though the table never had them.

**Cause, by the tester's reading.** by reading, src/job/budget/tally.cpp:134-136. `most_stayed = base.totals.keys - left_out.keys` takes every left-out key for one of the base, but a list that is applied by range also leaves out input keys there.

**Fix.** None yet.

**Test.** The case `merge-counts-dropped-input-as-changed`, which is expected to fail.
