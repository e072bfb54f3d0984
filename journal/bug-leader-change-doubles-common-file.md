# After a change of leader, a file that two nodes share is read twice

Found by a later tester, a model, as what [this fix](bug-one-file-is-read-twice.md) leaves. **It is open.**

**How it showed.** One of two nodes with a link to a common file was down while the leader restarted. The job committed 2,500 keys of 1,500. Without the restart it is refused.

**Likely cause.** A new leader does not inherit the hashes of the inodes that were listed before it.

**Test.** The case `leader-change-doubles-common-file`, which is expected to fail, and can miss.
