# A job failed while the holders of its `--remove` list were paused

Found by a tester, a model. **It is fixed.**

**How it showed.** Both holders were paused before the other nodes had fetched the list. The job failed after five minutes of its ten of patience (3 of 3), and meanwhile `job status` blamed the nodes' mounts.

**Cause.** Nothing waited for those holders. Each sort read its input and then failed with no culprit, so the sorter was blamed, and the 30th failure ended the job.

**Fix.** If a task cannot fetch the lists while some chunk of them has no holder that is up, the failure does not count (`JobSetting::note_failure`). No sort or range starts until a holder is back,
`job status` names the holders, and `--patience` limits the wait.

**Considered.** Waiting as soon as the holders are down. That would stop a job whose nodes have all fetched the lists, which is the usual state.

**Cost.** One round of work is still lost. If only one node lacks the lists, the job waits although the others might do its share. No format or protocol changes.

**Test.** The case `paused-holders-fail-removals`. The tester's version paused for 400 s to see the job fail. This one pauses for 60 s, and asks that the job wait for the two nodes by name.
