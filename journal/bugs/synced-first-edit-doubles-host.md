# `sync` hid a first edit that put two machines on one host

Found by a tester, a model. It was a gap in [an earlier fix](edit-puts-both-copies-on-one-host.md).

**How it showed.** An edit before the first start gave a node another's host. `sync` exited 0, both nodes started from copies of that folder, and a mirrored table was lost with the host.

**Cause.** A new folder has no record to compare with, so `sync` saw no edit, and recorded the file. The nodes then saw none either.

**Fix.** A command checks such a file before it records anything.

**Test.** The case `synced-first-edit-doubles-host`, which failed before.

**Cost.** None.

**Left,** by reading. The check goes by the spelling of hosts, and its message cannot tell which of the two nodes moved. `sync` does not check a file whose `revision` was raised.
