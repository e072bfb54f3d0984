# A rolling restart failed a paused upload

Found by testers, models, that tried the fixes for a paused client's new leader and for a killed upload that held up a drain.

**How it showed.** All keepers were restarted in turn while a client was paused. If another job waited for the table, or a drain for the chunks, the upload failed with "the client went away".

**Cause.** Once every keeper has restarted, none has the client's connection, so a paused client looks like a killed one.

**Fix.** The leader writes into the job's record that the client is connected, if it has been silent for 7 s, or since before a keeper's restart or the leader's own election. It takes that back once the client is heard, or seen to hang up. A later leader counts the record as it does a keeper's connection.
To record every connected client was rejected: after a power cut that takes a whole cluster and its client, the retry would wait for all of `--patience`.

**Left.** [All keepers at once](blackout-drops-paused-upload.md).

**Test.** The cases `rolling-restart-drops-paused-upload` and `restarts-drop-paused-load`. For the other side, `killed-upload-and-restart-hold-drain` and `killed-paused-upload-holds-retry`.

**Cost.** Up to two writes of the catalogue for each such silence. A paused client that is killed after all keepers have restarted has no connection left to close, so its table waits for `--patience` or `job cancel`.
