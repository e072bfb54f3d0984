# A cut that resets connections fails an upload

Found by a tester, a model. **It is still open where another job waits, and there no fix is possible.**

**How it showed.** A firewall rejected a client's packets for 40 s, and its upload failed after 30 s, although no other job waited (2 of 2).

**Cause.** The leader took any closed connection for a killed client.

**Fix.** Such a load gets its patience too, unless something waits for it: a later job or upload of its table, a later load of a dataset, or the drain of a node that has its chunks.

**Left.** Take two histories with a job that waits. In one, a proxy or tunnel on the client's host is killed, and comes back just before `--patience` is over. In the other, the client is killed at that moment. The nodes get the same packets in both: a close, and then nothing. The first demands that the upload get its patience, and the second that it give way well before.
Nor does a reset tell a firewall from a death: the kernel sends one for a killed process with unread bytes, and so does a machine that has rebooted. Any longer wait only moves the limit.
Letting the later job pass would commit the nights out of order. The upload yields, and says so; no confirmed data is lost.

**Cost.** A killed client's chunks stay for up to `--patience`, not 30 s, unless the job is retried or cancelled.

**Tests.** The cases `rejecting-cut-fails-upload` and `killed-upload-holds-up-drain`. The case `rejecting-cut-yields-upload` is expected to fail.
