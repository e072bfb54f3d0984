# Short reads kept every version of a busy table

Found by a tester, a model.

**How it showed.** A few health checks a second on a table with steady appends filled the leader's memory, and posts got 503.

**Cause.** Each opening pinned its version for 30 s, however soon the read ended.

**Fix.** A reader opens under a random id, and tells the leader when it has ended. If that message is lost, the pin lapses as before. A count in place of ids would let a reader that a keeper had served end another's pin, and a shorter first pin would cut off a reader that is paused early.

This is only part of a fix, and the case still showed on a loaded machine. The likely cause is that a keeper answers when the leader is some tens of milliseconds late, and a keeper's pin has no reader's id.

**Test.** The case `reads/short_reads_refuse_appends`. `pins_test.cpp` has the rule.

**Cost.** One more message for each read that is not cached. A command waits up to 0.1 s for its answer.
