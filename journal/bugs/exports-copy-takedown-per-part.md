# An export held a takedown once for each part

**Found by** a tester (a model). Three exports of a table with a 30 MB takedown took nodes of 2 GiB to 2,343 MiB.

**Cause.** The request for each part had the whole list.

**Fix.** It names the list, and the node fetches it once for all parts. If it is lifted meanwhile, the leader no longer has it. The export then resumes with its own copy in each request, one part a node at a time.

**Tests.** The case `exports-copy-takedown-per-part`, which depends on timing: in the one run before the fix, on a busy machine, it held. `tests/test_shared_export.py` lifts a list during an export.

**Cost.** The leader sends the list to each node. An export is slower after such a lift.
