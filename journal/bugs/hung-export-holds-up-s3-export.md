# An export that hangs holds up all others

Found by a tester, a model. **It is open.**

**How it shows.** A file server hangs in the middle of an export. Exports to a sound S3 store, which take 0.2 s, had not ended after 30 s.

**Cause, by reading.** The stuck writes hold all of each node's threads for exports, where the steps of the others queue. [Hung sorts](hung-disk-stalls-work.md) do the same to jobs.

**Not tried.** A thread that hangs would have to give up its place and its memory, which it may still use when the call returns.

**Test.** The case `hung-export-holds-up-s3-export`, marked.
