# Short reads kept every version of a busy table

Found by a tester, a model.

**How it showed.** A few health checks a second on a table with steady appends filled the leader's memory, and posts got 503.

**Cause.** Each opening pinned its version for 30 s, however soon the read ended.

**Fix.** A reader opens under a random id, and tells the leader when it has ended. If that message is lost, the pin lapses as before. A count in place of ids would let a reader that a keeper had served end another's pin, and a shorter first pin would cut off a reader that is paused early.

The case still showed after that. The first guess was that a keeper answers when the leader is late, and its pins had no reader's id. They have one now, but that was not enough: `cat` left its process at once, without ending its read. A reader that is killed, as by a closed pipe, still leaves its pin to lapse.

**Test.** The case `reads/short_reads_refuse_appends`. `pins_test.cpp` has the rule.

**Cost.** One more message for each read that is not cached. A command waits up to 0.1 s for its answer.
