# Posted digest doubles submitted capture

Found by a tester, a model. **It is open.**

**How it showed.** A CDXJ file with `sha1:` digests that is both submitted and posted to /outback has every capture answered twice, in one table or through a view.

**Cause, by the tester's reading.** src/http/outback/captures.cpp:45 cuts the `sha1:` out of posted lines, while `submit`, `merge` and `append` keep it, so the stored lines differ. answer.cpp:20 then hides the difference. Confirmed by `cat`.

**Fix.** None yet. Storing the posted text unchanged would double every line that 0.8.0 stored and that is posted again.

**Test.** The case `posted-digest-doubles-submitted-capture`, which is expected to fail.
