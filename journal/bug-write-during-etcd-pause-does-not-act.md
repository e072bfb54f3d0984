# A write that is sent during a pause of etcd does not act

Found by the project's own run of the cases. **It is open,** and its cause is unknown. The case may be what is wrong.

**How it showed.** `rm-or-rollback-acts-twice` gave up waiting for the command's first try to act. It failed 14 times in a row, after passing in three runs on a busier machine.

**Test.** That case, which now reports this, is expected to fail and can miss. Until this is settled, it does not guard [the bug that it was written for](bug-rm-or-rollback-acts-twice.md).
