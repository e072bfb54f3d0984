# A leader whose log was on its hung disk stopped all jobs

Found by reading, by a model, as a gap of [hung-disk-stalls-work](hung-disk-stalls-work.md).

**How it showed.** With each node's log on its own disk, and the leader's disk frozen, a later night had not ended after 150 s. With a follower's frozen, it committed.

**Cause.** The leader wrote its log lines on its own thread, so it blocked before it could step down, and its lease was still renewed.

**Fix.** One thread writes the log. Whoever logs waits up to half a second for the line, so none is lost when a process ends, and not at all while the log is behind. Beyond 256 KiB of waiting lines, new ones are dropped.
A stuck pipe or journal is covered in the same way. The cluster folder has [another rule](hung-cluster-folder.md).

**Test.** The case `log-on-hung-disk`.

**Cost.** One thread in each process that logs, and two switches between threads for each line. Not timed.
