# A hung read waits on while others keep its link busy

Found by reading the fix for [long keys on thin links](long-key-fails-on-thin-link.md).

**How it showed.** In a unit test, a call that the node never answers did not time out while other replies filled its connection. By the code, a read whose only copy hangs could so wait 30 minutes, not 60 s. That was not shown on a cluster. A tester, a model, saw `cat` exit 92 s after a cut in the middle of a long key.

**Cause.** Any reply in mid-flight renewed every read's timer. And a call that had outlived its timer reset the page's clock, even if it failed in the end.

**Fix.** Long replies leave a node in the order in which they are ready. So a read waits on only while a long one is arriving that was asked for at most one timeout after it. A call that is still waiting puts off the page's failure, but no longer resets its clock.

**Tests.** `NetworkTest.AHungReadTimesOutWhileLaterOnesKeepItsLinkBusy`. The case `cut-in-long-key-outlasts-a-minute` has the page's clock: 93 s before, 33 s after.

**Cost.** If a connection breaks over 60 s into one reply, the read failed and was not tried again, until [a later fix](short-cut-fails-slow-read.md).
