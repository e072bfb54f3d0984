# A new file fails a `--local` job on common files

Found by a later tester, a model, in [this fix](bug-one-file-is-read-twice.md). **It is open.**

**How it showed.** All nodes saw one folder. One was paused for a second, and a file arrived meanwhile. The job failed with "nodes n0 and n3 would both read some of".

**Likely cause.** Listings that were made at different times are compared, and count as partly shared.

**Test.** The case `arrival-fails-local-job-on-common-files`, which is expected to fail, and can miss.
