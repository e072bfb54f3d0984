# A reset late in a slow read fails it

Found by a tester, a model, that tried [the fix for a hung read](hung-read-waits-on-busy-link.md). **It is open.** `cat` exits 1.

**How it shows.** One key of 1 MB has been arriving for 65 s at 80 kbit/s, and a firewall then resets the connection. Before [the fix for thin links](long-key-fails-on-thin-link.md), that read failed even without the reset.

**Cause.** `CopyCall` counts its 60 s from the start of the wait, and is excused only while a call is still open. It does not know when the last byte of its reply came.

**Not tried.** The connection would have to tell it that. Renewing the time whenever a call is open made a hung read wait 30 minutes.

**Test.** The case `short-cut-fails-slow-read`, marked. With shorter resets it showed in two runs of four, so it can miss.
