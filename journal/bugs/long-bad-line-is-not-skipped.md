# Long bad line is not skipped

Found by a tester, a model. **It is open.**

**How it showed.** `badLines=skip` refuses a whole post if one bad line has over 1 MiB, as the NULs left by a crash may.

**Cause, by the tester's reading.** src/input/line_reader.cpp:151 fails before the line reaches the `try` in src/http/outback/routes.cpp:39. Confirmed by the control.

**Fix.** None yet.

**Test.** The case `long-bad-line-is-not-skipped`, which is expected to fail.
