# An unclear line deleted other captures

Found by a tester, a model. **It is fixed.**

**How it showed.** With `recanonicalize=0`, a line whose file name had a space deleted every capture of its key and second.

**Cause.** A field that could not be told counted as one that was not given.

**Fix.** `/delete` is rewritten, in `src/http/outback/deleting.cpp`. A line names a stored one if it is that line's text or its answer, or if both are understood and have the same file and offset. Only a bare key and time names all. Any other unclear line is refused. Refusing all unclear lines was simpler, but then a line that a query had given could not be deleted.

**Test.** The case `unclear-delete-takes-other-captures`, which shows the bug on 0.8.0.

**Cost.** The answer now counts the captures that were removed. OutbackCDX counts the lines that it was sent.
