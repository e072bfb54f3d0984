# A cut that resets connections fails an upload

Found by a tester, a model. **It is still open where another job waits.**

**How it showed.** A firewall rejected a client's packets for 40 s, and its upload failed after 30 s, although no other job waited (2 of 2).

**Cause.** The leader took any closed connection for a killed client.

**Fix.** Such a load gets its patience too, unless something waits for it: a later job or upload of its table, a later load of a dataset, or the drain of a node that has its chunks.

**Left.** A node sees the same of a killed client as of one behind a proxy that is down: a closed connection, then nothing. So either a retry after a kill waits for all of `--patience`, or a rejected client yields.
Letting the later job pass would commit the nights out of order. The upload yields, and says so; no confirmed data is lost.

**Cost.** A killed client's chunks stay for up to `--patience`, not 30 s, unless the job is retried or cancelled.

**Tests.** The cases `rejecting-cut-fails-upload` and `killed-upload-holds-up-drain`. The case `rejecting-cut-yields-upload` is expected to fail.
