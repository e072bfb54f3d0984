# A change of leader fails a `--local` job on common files

Found by a later tester, a model, in [this fix](bug-one-file-is-read-twice.md). **It is open.**

**How it showed.** All nodes saw one folder, and one was down while the leader restarted. The job failed with "nodes n0 and n4 would both read some of".

**Likely cause.** A listing that equals an inherited one is refused, where it should be emptied.

**Test.** The case `leader-change-fails-local-job-on-common-files`, which is expected to fail, and can miss.
