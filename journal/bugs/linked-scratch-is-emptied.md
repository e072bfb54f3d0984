# A node emptied the folder behind a linked `scratch`

Found by a tester, a model, that tried the fix for full disks, which caused it. No release had it. **It is fixed.**

**How it showed.** `scratch` was a link to a folder with other programs' files, and the node's start deleted them.

**Cause.** The start used to remove `scratch`, which does not follow a link. To keep the folder's block on a full disk, it came to remove each entry, which does.

**Fix.** A link is removed and a folder takes its place, as in 0.6.0. **Test.** The case `linked-scratch-is-emptied`, which failed before. **Cost.** None.
