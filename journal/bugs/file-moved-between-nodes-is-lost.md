# A file that is moved between two nodes' folders is lost

Found by reading, as the same mistake as [a move during one listing](file-moved-during-listing-is-lost.md).

**How it showed.** n4 was paused as a `--local` job began, and a file was moved from its folder to n0's. The job committed without it, and so did a load.

**Cause.** Each node lists at its own time. n0 took the file for a late arrival, and n4 never saw it.

**Fix.** Once all have listed, each node looks again. One that has more files lists anew, and one that has lost a file fails the job by name.

**Left.** A node that is down at the start lists only when it returns, and the others have been read by then. A file that left its folder meanwhile is like any file that was deleted before a listing.
No node has seen it under its old name, and under the new one it looks like any arrival, which must not fail the job. To list and sort all nodes again would find it, but the byte bound cannot pay for that after each return.
A fix is possible all the same, and was not tried. A tester, a model, saw that a later night commits such a file once, since it fixes no input until all nodes have listed. A first night could wait too, though no node would then sort while one is down.
The case `file-moved-from-down-node-is-lost` is expected to fail.

**Test.** The case `file-moved-between-nodes-is-lost`, also with the variant `load`.

**Cost.** One more walk and call for each node of a `--local` job or load, which takes about 4 KB of the byte bound. A node whose folder is busy lists twice.
