# A report missed a repair that was under way

**How it showed.** Once in hundreds of runs, `audit_cut_off_follower` got a report 5% short of the kernel's count, with `unknown` empty.

**Likely cause.** `job report` counted afresh only while the mirror ran. A later repair's bytes came only when all of it had ended. Resent packets were ruled out: the test counts sequence numbers.

**Fix.** It counts afresh whenever a copy has been ordered since the last count.

**Test.** `audit_during_a_repair` forces that order. Before the fix its report had 38.3 of 40.2 MB. Nothing proves that the one run had this cause.

**The test was wrong too.** It read the report, waited for the links to empty, and only then read the kernel's count. A node that is missed for a moment after the commit has its ranges rebuilt at once, and that goes on when it is back.
`audit_repair_goes_on` forces this. The old check failed it in four runs of five, by up to 1.3 MB. Now the report must have all that arrived before it was asked for. What arrives later must be in the `mirror` bytes of a later report, and no other counter may make up for it.

**Wrong guesses.** Moves to even out the disks, and replies that leave late on a connection in backoff. In 24 runs with cuts of 5 to 21 s, at most 150 KB followed the report within 7 s.

**Left.** No report can have bytes that are sent after it, and none says that a repair goes on. By reading the code: one that is asked for just after a repair lacks it, if the count then takes over a second.
