# A header swallowed a posted file

Found by a tester, a model. **It is fixed.**

**How it showed.** A CDX file that `curl -d` had stripped of its line ends got "Added 0 records" with 200.

**Cause.** Any line that began with ` CDX` or `!meta ` was dropped.

**Fix.** A CDX header may have only single letters, and `!meta` one JSON object. Otherwise a post or delete is refused, also with `badLines=skip`, since that one line is the whole file.

**Test.** The case `header-swallows-posted-file`, which shows the bug on 0.8.0.

**Cost.** None.
