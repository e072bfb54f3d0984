# No leader on a disk without hard links

Found by a tester, a model, that tried the fix for full disks, which caused it. No release had it. **It is fixed.**

**How it showed.** With `link` refused, as on exFAT, no keeper could store its promise. The refusal was injected; no such file system was tried.

**Cause.** `rewrite_file` links the old file to keep its block as the next spare, and took a failure of that for a failure to write.

**Fix.** The write goes on without the link. **Test.** The case `no-hard-links-no-leader`, which failed before. **Cost.** None.

**Elsewhere.** `later-records/` [needed hard links too](later-records-need-hard-links.md).
