# The only fresh machine is silent, and a job commits short

Found by a tester, a model, in release 0.8.0. **It is still open.**

**How it showed.** Two machines of three lacked the newest file, and the third was paused for 20 s. `--shared` committed without that file.

**Cause.** A list stands once most running machines agree.

**Attempt.** Walks now [ask the file server](cached-size-fails-still-job.md) for each folder's times before they read it, so an attribute cache no longer makes a machine stale.
The case's stale views are snapshots, which no call can tell from the truth. What those two machines see is just what they see if the third is dead and the file was never written, and then the job must commit.
Waiting for every silent machine, for all of `--patience`, would pass the case, and still not help against a longer pause. It was rejected, since one dead machine would then hold up every shared job.

**Test.** `files/paused_fresh_machine_commits_short`, marked as open.

**No fix is possible** while a `--shared` job must outlive a dead machine. Whatever time it waits, a longer pause gives the other two the same answers as that death does.
