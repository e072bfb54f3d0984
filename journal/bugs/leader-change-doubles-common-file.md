# After a change of leader, a file that two nodes share is read twice

Found by a later tester, a model, as what [this fix](one-file-is-read-twice.md) leaves.

**How it showed.** One of two nodes with a link to a common file was down while the leader restarted. The job committed 2,500 keys of 1,500. Without the restart it is refused.

**Cause.** A new leader does not inherit the hashes of the inodes that were listed before it.

**Fix.** A new leader that still lacks some listings asks the nodes whose listings are stored for their samples again, and then compares as the first would have.

**Tried.** Storing no listing until all had come. That passed this case, but the input of the nodes that were up was then not fixed at the start, which `tests/test_missing_input.py` showed.

**Test.** The case `leader-change-doubles-common-file`.

**Cost.** One more listing a node after such a change of leader.
