# Look-ups hang on a node whose disk hangs

Found by a tester, a model, that tried the fixes.

**How it showed.** Answers over 64 KiB never ended, and four of them took all turns.

**Cause.** They were spooled to the node's disk.

**Fix.** A node whose disk hangs skips the spool. That came with the fixes to the HTTP turns.

**What is left.** By reading, a look-up that gets stuck in the 20 s before the verdict keeps its turn. [Long lists](hung-disk-hangs-long-lists.md) were fixed later.

**Test.** The case `hung-disk-hangs-lookups`.
