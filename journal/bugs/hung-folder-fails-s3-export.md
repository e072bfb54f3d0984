# A hung output folder failed exports to S3

Found by a tester, a model, that tried [the fix for old mounts](export-lands-on-old-mount.md), which caused it. **It is fixed.**

**Cause.** Once two machines had found the draft, the vote no longer waited for nodes on which some mount hangs. S3 needs most machines, so the export failed with "too few machines".

**Fix.** A vote on an S3 store waits for those nodes too. **Test.** The case `hung-folder-fails-s3-export`, which failed before. **Cost.** None.
