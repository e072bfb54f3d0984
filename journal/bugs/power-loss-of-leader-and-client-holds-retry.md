# A client that had lost power held its table after its machine was back

Found by a tester, a model.

**How it showed.** An uploading client's machine lost power and came back. The retry waited for the dead upload's whole `--patience`. So did that of a client which was killed after a pause of 25 s.

**Cause.** A connection that closed after 25 s of silence told nothing, since this end might have given it up. And an idle one was probed only after five minutes.

**Fix.** A keeper has its kernel probe an uploading client's connection after 12 s of silence, and keep it for the upload's patience. So a close comes from the other end: a machine that is back answers the probe with a reset. A client that was only cut off has dropped its connection too, so it gets 15 s to dial again. A leader asks the keepers about any client whose pin has lapsed.
While the machine stays off, it looks like one that is cut off, and gets its patience, as promised.

**Test.** The cases `power-loss-of-leader-and-client-holds-retry`, `rebooted-client-holds-retry` and `killed-paused-upload-holds-retry`. For the other side, `client-cut-fails-upload` and `healed-cut-yields-upload`.

**Cost.** A probe every few seconds from each keeper to a silent client.
