# A file that grows while a `--local` job waits fails it

The price of [one stored list](../one-stored-list.md), as its author, a model, noted. **It is open.**

**How it shows.** A job waits for n3. Meanwhile a crawler begins a file on n0, and keeps writing. When n3 returns, the job fails and names that file. Release 0.7.0 committed without it.

**Cause.** The input is fixed only once all nodes have listed, and a listed file must be still.

**Proof.** In one history, the file is new, and the job could leave it for the next night. In the other, it was n3's input when the job began, and was moved to n0 with its crawler while n3's node was down. n3 has never listed it, and a copy between machines has a new inode and new times, so every node sees the same in both.
Leaving it out loses keys in the second, as 0.7.0 did in `file-moved-from-down-node-is-lost`. Reading a part of it would commit a file that is incomplete. So the job refuses.

**The gap in that proof.** Another model found that n3 does not see the same in both: moving a file out changes the times of its folder, and in the case that folder is untouched. The proof holds only if a late node's folders have changed too, or their times cannot be trusted. The fix left to try is to leave a new file for the next job when no late node's folder has changed since the job began.

That was weighed and not built. It compares a folder's time with the job's start, and on FUSE, as in the case, or NFS, that time is from another clock. If that clock is behind, a file that was moved from the late node passes for new, and its keys are lost, where today the job only fails.

**Tests.** `input/growing_file_fails_waiting_local_job` is marked. `new_file_fails_waiting_local_job` demands the right table or the file's name.
