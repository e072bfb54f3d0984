# A new file fails a `--local` job on common files

Found by a later tester, a model, in [this fix](one-file-is-read-twice.md).

**How it showed.** All nodes saw one folder. One was paused for a second, and a file arrived meanwhile. The job failed with "nodes n0 and n3 would both read some of".

**Cause.** Listings that were made at different times are compared, and count as partly shared.

**Fix.** If two listings have a sample in common but differ, the first node is asked whether its patterns match all of the other's files, leaving out later arrivals as a sort does.
If so, its own listing stands, and what that lacks is for the next job. Only otherwise is the job refused.

**Rejected.** Listing again until the two agree, which never ends while a crawler writes.

**Test.** The case `arrival-fails-local-job-on-common-files`.

**Cost.** One more call, and up to three listings for each that differs.
