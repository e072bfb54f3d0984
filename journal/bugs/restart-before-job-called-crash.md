# A restart from before a job was reported as a crash in it

Found by a later tester, a model, in the fix that tells restarts without clocks. It was in no release.

**How it showed.** A node's network came up 9 s after its process, and a job was submitted in the sixth second. The report named it in `crashed`.

**Cause.** `World::note_lives` recorded the last incarnation that was heard, even of a node that was down. The next one then counted as a restart during the job.

**Fix.** A node that is down has no life on record until it is up. For one that the leader had not yet missed, a heartbeat says how long its process has run. If that is longer than the job,
by the leader's steady clock, the new life takes the old one's place. Only durations are compared, and only once the incarnation differs.
So a restart while a job is queued no longer lifts its bound either. The node is named in `unknown` if the job had an upload.

**Test.** The case `restart-before-job-called-crash`.

**Cost.** Nine bytes in each heartbeat, and a write to the catalogue when a life is replaced.

**What is left.** A new leader cannot tell when an inherited job began. It names any node that was up at the submission and has restarted since, or had just done so unheard.
