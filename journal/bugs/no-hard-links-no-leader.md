# No leader on a disk without hard links

Found by a tester, a model, that tried the fix for full disks, which caused it. No release had it. **It is fixed.**

**How it showed.** With `link` refused, as on exFAT, no keeper could store its promise. The refusal was injected; no such file system was tried.

**Cause.** `rewrite_file` links the old file to keep its block as the next spare, and took a failure of that for a failure to write.

**Fix.** The write goes on without the link. **Test.** The case `no-hard-links-no-leader`, which failed before. **Cost.** None.

**Left.** `later-records/` is made of hard links, as in 0.6.0. On such a disk, a keeper that was given up and returns with later writes refuses to be overwritten, and never catches up.
The next tester showed that, as the case `later-records-need-hard-links`, which is marked. No fix was tried: a copy could need as much room again as the node's files.
