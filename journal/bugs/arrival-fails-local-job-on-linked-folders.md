# A new file fails a `--local` job whose folders are links to one

Found by a tester, a model, as what [an earlier fix](arrival-fails-local-job-on-common-files.md) left.

**How it showed.** Each `{node}` folder was a link to one folder. A file arrived between two nodes' listings, and the job failed with "would both read some of" (2 of 2).

**Cause.** The first node sought the other's listing under its own name, but a fingerprint covers paths.

**Fix.** If both names lead to one folder, it seeks that listing under the other's name.

**Rejected.** To do so always, as the tester proposed. That shows only that the other's files exist, so a partial overlap would lose those that the first node does not match.

**Test.** The case `arrival-fails-local-job-on-linked-folders`.

**Cost.** None.
