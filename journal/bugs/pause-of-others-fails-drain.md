# A pause of two other nodes fails the drain of a healthy one

Found by a later tester, a model, in [this fix](drain-counted-files.md).

**How it showed.** Two partners were paused for 45 s, and a third node was drained. The drain exited 1, though the table was whole once the pause ended. It held with a pause of 20 s, and on 0.6.0.

**Cause.** A drain waited only twice the silence limit for any unreadable range.

**The fix.** While other nodes are down or have failed disks, the drain of a node that is up waits for them as long as a job would, ten minutes, and names them. With all others up it fails as soon as before.

**Rejected.** Ending the drain if the node never held the range. A node that started without its disk looks just like that, and a new leader does not know what absent nodes hold.

**Test.** The case `pause-of-others-fails-drain`.

**Cost.** If those nodes are gone for good, the drain fails ten minutes later. So the case `drain-empty-disk` brings the absent node back after 45 s, and demands that the drain then succeeds and leaves the table safe.
