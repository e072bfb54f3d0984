# A last copy on a full or read-only disk was never copied off it

**How it showed.** Found by independent testing of 0.6.0 (a model). A merged table lost a machine whose partner's disk was full. It stayed `AT RISK`, with `copy_failed` twice a second.

**Cause.** A delta on a layer was flattened on the sender's disk before it was sent. Making a recovery file and rebuilding a range need room on their node too, and the leader only ever repeated the same order.

**Fix.** A sender that cannot write flattens straight into the upload, which also lets copies move off a full node. After an order has failed for a disk, the repairer tries one that writes nothing on that node:
the whole segment in place of a recovery file, the other holder as the sender, or a rebuild on another node that is first sent the recovery files.

**Rejected.** Always flattening into the upload: the copy could not be tight, so every such repair would send and store more.

**Tests.** The case `copies/full-survivor-cannot-repair`, `src/job/replica_repairer_test.cpp` and `tests/test_repair.py`.

**Cost.** A copy that is flattened into the upload is not tight. Nothing changes while disks have room.
