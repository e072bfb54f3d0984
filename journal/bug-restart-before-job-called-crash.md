# A restart from before a job is reported as a crash in it

Found by a later tester, a model, in the fix that tells restarts without clocks. **It is open.**

**How it showed.** A node's network came up 9 s after its process, and a job was submitted in the sixth second. The report named it in `crashed`. 0.6.0 did not.

**Likely cause.** `World::note_lives` records the last incarnation that was heard, even of a node that is down. The next one then counts as a restart during the job.

**Test.** The case `restart-before-job-called-crash`, which is expected to fail, and can miss.
