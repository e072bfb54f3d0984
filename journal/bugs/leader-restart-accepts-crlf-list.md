# A restart of the leader let a CRLF removal list pass

Found by a tester, a model.

**How it showed.** The leader's node was restarted after all ranges of a later night were done. A `--remove` list with CRLF line ends was accepted and removed nothing (3 of 3), and a sound list was reported as unmatched (2 of 2).

**Cause.** What the origins found of the list lay only in their sources, which a restart deletes. With no range left to do, the new leader had no sources, and counted over none.

**Fix.** The first whole source set's matches are added up, and stored in the report that is written with the plan. The commit reads them from there.

**Cost.** Up to 4 KB more in that write, and two fields in the report until the verdict. A job that 0.6.0 planned, and whose sources are gone, reports its count as inexact.

**Test.** The case `leader-restart-accepts-crlf-list`, and its variant `lf`.
