# An export that hangs holds up all others

Found by a tester, a model.

**How it showed.** A file server hung in the middle of an export. Exports to a sound S3 store, which take 0.2 s, had not ended after 30 s.

**Cause.** The stuck writes held all of each node's threads for exports, where the steps of the others queued.

**Fix.** Each output root has its own threads. They share the slots that bound memory, and a node has one more slot while a mount hangs. The stuck root cannot take that, since it has no thread left for it.

**Test.** The case `hung-export-holds-up-s3-export`.

**Cost.** While a mount hangs, a node may hold the buffers of one more file, and other exports write one file at a time on it.
