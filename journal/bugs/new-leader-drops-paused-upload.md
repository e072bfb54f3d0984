# A new leader gave up a paused client's upload after 7 s

Found by reading, as a gap of [the fix for cut clients](client-cut-fails-upload.md).

**How it showed.** The leader was restarted while a client was paused and another job waited for the table. The upload failed with "the client went away".

**Cause.** Only the old leader had the client's connection, so the new one could not tell a killed client from a silent one.

**Fix.** The client also keeps a connection to each keeper, and a new leader asks them. If one still has it, and none has seen it close, the upload gets its patience.
Giving every inherited upload its patience would have blocked a table for ten minutes whenever client and leader die together.

**Cost.** Two new requests. An upload dials the keepers first, and waits for two answers or half a second of silence.

**Left.** It left two gaps, both since closed: [a restart of every keeper](restarts-drop-paused-load.md) during the pause, and [a client that loses power](power-loss-of-leader-and-client-holds-retry.md).

**Tests.** The cases `new-leader-drops-paused-upload` and, for the other side, `killed-upload-and-leader`.
