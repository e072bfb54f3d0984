# Damage that is found during a job is neither shown nor repaired

Found by independent testing of 0.6.0, by a model.

**How it showed.** `verify` found a flipped bit while its node sorted for another table. The file was set aside, but 90 s later `ls` said `mirrored` with one copy left.

**Cause.** The leader ignored a heartbeat's newer inventory while any order ran on that node, since it would fetch the changes when the order ended.

**The fix.** A heartbeat also has the version of the last change that no order made: a file set aside, taken back or withheld. The leader fetches up to that whatever runs. Such a change also brings the next heartbeat forward, which matters among hundreds of nodes.

**Test.** The case `damage-unseen-during-job`.

**Cost.** Thirteen bytes a heartbeat, with the word on the node's disk.
