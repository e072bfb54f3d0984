# Resets from the leader's machine alone failed an upload

Found by a tester, a model.

**How it showed.** For 15 s a firewall rejected the traffic between an uploading client and the leader's machine, while a merge waited for the table. The upload failed with "the client went away", though the other keepers heard it all along.

**Cause.** Once the leader's own connection had closed, it asked no keeper.

**Fix.** It now asks them then too. A hang-up on its own machine decides only while no other machine has the client connected. A killed client closes all its connections, so a hang-up on any other machine still decides. Answers from before the client was last heard are ignored.

**Not chosen.** Keepers could say when they last heard the client. That would also cover resets from two machines, but needs a new field. Resets from all machines [look just like a kill](rejecting-cut-fails-upload.md).

**Test.** `uploads/one_rejecting_link_fails_upload`.

**Cost.** A few small calls after each hang-up; not timed. If a client dies while it is cut off from all other running keepers, and one of them had it connected, its table waits for `--patience`, as for a silent client.
