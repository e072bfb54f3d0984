# A rolling restart and a drain fail a paused upload

Found by a tester, a model, that tried the fix for a killed upload that held up a drain, which caused it. **It is open.** The upload fails with "the client went away", and commits nothing.

**Cause.** Once every keeper has restarted, none has the client's connection, so a paused client looks like a killed one. `JobQueue::is_abandoned` gives up such a load after 30 s if it is in the way of a drain, or holds a base that was replaced.

**Not tried.** Waiting for it brings back a drain that stands for all of a dead client's `--patience`, with the case `killed-upload-and-restart-hold-drain`. A drain that moves an open upload's chunks would serve both.

**Test.** The case `restarts-drop-paused-load`, marked. It depends on timing, so it can miss.
