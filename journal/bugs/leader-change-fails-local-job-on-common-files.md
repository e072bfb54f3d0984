# A change of leader fails a `--local` job on common files

Found by a later tester, a model, in [this fix](one-file-is-read-twice.md).

**How it showed.** All nodes saw one folder, and one was down while the leader restarted. The job failed with "nodes n0 and n4 would both read some of".

**Cause.** A listing that equals an inherited one is refused, where it should be emptied.

**Fix.** A new leader that still lacks some listings asks the nodes whose listings are stored for their samples again, and then compares as the first would have.

**Tried.** Storing no listing until all had come. That passed this case, but the input of the nodes that were up was then not fixed at the start, which `tests/test_missing_input.py` showed.

**Test.** The case `leader-change-fails-local-job-on-common-files`.

**Cost.** One more listing a node after such a change of leader.
