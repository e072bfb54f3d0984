# A returning node's unchecked copy replaces a sound one

Found by independent testing of 0.6.0, by a model.

**How it showed.** A node was down until its copies had been replaced, and its files rotted meanwhile. Within 3 s of its return the leader had deleted sound copies in their favour. One more lost machine then lost ranges.

**Cause.** With three copies listed, the leader kept the best-placed two. A starting node reads only footers.

**The fix.** Before a segment or chunk loses a copy, or a range its spread copy, the copies that stay are read from their disks (`job/copy_checks.h`). A pass counts until that node next comes up. A copy that the mirror has just sent or received counts as read.
Preferring the older copies was rejected: a new leader cannot tell which those are.

**Tests.** The case `returning-damaged-copy-evicts-good-one`, and `test_a_returning_damaged_chunk_costs_no_sound_one`.

**Cost.** After a node's return, and in a drain, both remaining copies of each of its files are read once before space is freed. So are the mirrored ranges that a new leader finds with their recovery files. Nothing was timed.
