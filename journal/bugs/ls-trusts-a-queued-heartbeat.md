# `ls` counted the copies of a stopped node whose heartbeat was still on its way

Found by a model that tested [the fix for lost copies](ls-counts-a-lost-copy.md).

**How it showed.** A machine's link had a second of data queued when its node stopped. An `ls` that began afterwards named it as a holder, with no warning.

**Cause.** Any new heartbeat counted as a sign of life since the call, though it may have been sent before.

**Fix.** Only an answer to this client counts. A node that it cannot reach is called by way of the leader. An echo in each heartbeat would also do, but would cost bytes all the time.

**Test.** The case `ls-trusts-a-queued-heartbeat`.

**Cost.** If a node sends heartbeats, but neither the client nor the leader can call it, `ls` waits 24 s and names it. Not timed.
