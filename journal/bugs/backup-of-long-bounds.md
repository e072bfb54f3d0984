# A backup over HTTP passed the memory limit

A tester, a model, found it.

**How it showed.** The node that directed the backup of 100 ranges, whose keys shared 250 KB, passed its 64 MiB.

**Cause.** It held each span's start and end in full, several times.

**Fix.** The plan and the lists of spans stay front-coded, and bounds are spelled out only for the request at hand.

**Test.** The case `backup-of-long-bounds`.

**Cost.** None.
