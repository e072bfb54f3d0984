# An upload that is paused during a blackout is taken for dead

Found by a model, as what is left of [the fix for rolling restarts](restarts-drop-paused-load.md). **It is open.**

**How it shows.** All keepers are down at once, and the client is paused before they are back. Another job waits for the table, and the upload fails after 7 s. It says so, and commits nothing.

**Why no fix is possible.** Take two histories in which the client speaks until all nodes die. While they are down, it is paused in one and killed in the other. The nodes come back with the same disks and no connections, and hear nothing in either. The first demands that the upload get its patience. The second demands that it give way to the job that waits. To let that job pass would commit the two out of order.
The second is taken, since it is what a power cut does to a client that runs on one of the cluster's machines.

**The gap in that proof.** Another model found that the second history demands no haste: the nodes have seen no sign of death, and the manual already lets a job wait for a dead client that is merely silent. The first does demand that a pause cost only time. The fix left to try is to give such an upload its patience unless there is a sign of death, such as a new boot of the client's machine or a retry with its request id.

Patience without such a sign would only move the bug: a client that dies in the blackout would hold up its table for all of `--patience`, though a dead upload is promised to give way. A sign needs the client's boot and process in the job's record, and a process on its machine that can look. That was not built.

**Test.** The case `blackout-drops-paused-upload`, marked. In its control, the client falls silent first, and the upload survives.
