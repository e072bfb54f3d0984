# A reset late in a slow read failed it

Found by a tester, a model, that tried [the fix for a hung read](hung-read-waits-on-busy-link.md).

**How it showed.** One key of 1 MB had been arriving for 65 s at 80 kbit/s, and a firewall then reset the connection. `cat` exited 1 with no retry.

**Cause.** `CopyCall` counted its 60 s from the start of the wait, and was excused only while a call was still open.

**Fix.** A call outlives its timeout only while bytes keep coming. So if the connection of such a call breaks, the 60 s begin again. A call that times out renews nothing: renewing the time whenever a call was open had made a hung read wait 30 minutes.

**Test.** The case `short-cut-fails-slow-read`.

**Cost.** If every connection is reset after 40 s and before one key has passed, the read tries for 30 minutes.
