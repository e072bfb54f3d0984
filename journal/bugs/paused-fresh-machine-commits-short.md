# The only fresh machine is silent, and a job commits short

Found by a tester, a model, in release 0.8.0. **It is open, and no fix is possible.**

**How it showed.** Two machines of three lacked the newest file, and the third was paused for 20 s. `--shared` committed without that file.

**Cause.** A list stands once most running machines agree.

**Attempt.** Walks now [ask the file server](cached-size-fails-still-job.md) for each folder's times before they read it, so an attribute cache no longer makes a machine stale.
The case's stale views are snapshots, which no call can tell from the truth. What those two machines see is just what they see if the third is dead and the file was never written, and then the job must commit.

**Second attempt.** Another model built the only rule that is safe: no list stands while any machine is down or hangs. The case then held, with a clear failure.
But `job-waits-for-leaders-hung-mount` and `slow-witness-holds-up-busy-job` failed, since one faulty machine then fails every shared job. The rule was undone.

**No fix is possible.** Take two histories in which n0 and n1 see only `monday`, and n2 says nothing for as long as the job waits. In the first, that is all the input, and n2 is the one machine at fault. The manual promises that this job commits.
In the second, n2 alone sees `tuesday`, and the job must not commit without it. A snapshot answers every call as the folder once did, so the leader, n0 and n1 get the same answers in both, and must decide alike.
Waiting for all of `--patience` and then going on would pass the case, but lose the file after a longer pause, and hold up every job beside a dead machine for ten minutes.
It takes stale views on all machines that answer. A [list of paths](../../docs/input.md#lists-of-paths) under a new name each night avoids that, since a stale machine then lacks the list.

**Test.** `input/paused_fresh_machine_commits_short`, marked.
