# Posted digest doubles submitted capture

Found by a tester, a model.

**How it showed.** A CDXJ file with `sha1:` digests that is both submitted and posted to /outback has every capture answered twice, in one table or through a view.

**Cause.** A post drops the `sha1:`, while `submit`, `merge` and `append` keep it. So the stored lines differed, and the answer hid the difference.

**Fix.** Storing the posted text unchanged would double every line that 0.8.0 stored and that is posted again. So `/outback` answers only the first of the lines that a post would make the same (`RepeatFinder`). `/delete` removes them all.

**Test.** The case `posted-digest-doubles-submitted-capture`.

**Cost.** Lines that share a key and a time are hashed. Only the first 16,384 different lines of one key and time are remembered. The table still has both lines, and `cat` and `/cdx` show them.
