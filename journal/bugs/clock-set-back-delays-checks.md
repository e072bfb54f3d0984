# A clock that is set back while its node is down delays checks

Known from the design. **It is open.**

**How it showed.** Only in a unit test. If the clock goes back by less than the time that the node is down, its files' last checks seem younger by that much, once.

**Cause.** A machine that was off for a week while its clock went back by a week has the same disk and the same clock as one that was off for a second.

**Fix.** None. No node can tell those two apart, so the only cure is to trust no check from before a boot. Then the first append after any reboot would wait until that node had read all of the table, which is an outage in plain use. A clock that goes back
further, as when it is reset, is noticed. A `submit` and every deletion of a copy read their files in any case.

**Test.** `CheckLogTest.KnownIssueTheTimeDownCountsAlthoughTheClockIsSetBack`.
