# A report missed a repair that was under way

**How it showed.** Once in hundreds of runs, `audit_cut_off_follower` got a report 5% short of the kernel's count, with `unknown` empty.

**Likely cause.** `job report` counted afresh only while the mirror ran. A later repair's bytes came only when all of it had ended. Resent packets were ruled out: the test counts sequence numbers.

**Fix.** It counts afresh whenever a copy has been ordered since the last count.

**Test.** `audit_during_a_repair` forces that order. Before the fix its report had 38.3 of 40.2 MB. Nothing proves that the one run had this cause.

**Left.** No report can have bytes that are sent after it, and none says that a repair goes on.
