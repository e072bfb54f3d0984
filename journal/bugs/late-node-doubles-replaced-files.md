# A late node reads common files again if all have been replaced

Found by reading, as what [an earlier fix](late-node-doubles-changed-file.md) left.

**How it showed.** A `--local` job on three common files waited for a node, and each file was replaced by a copy. It committed 6,000 keys of 3,000.

**Cause.** The late node's samples were compared with samples of files that no longer existed.

**Fix.** Once all late nodes have listed, the first nodes list again, as they already did for a new leader. Both then see the same folder, or else a late node's files have changed since its listing, which fails its sort.
The four samples by path and inode are gone.

**Test.** The case `late-node-doubles-replaced-files`.

**Cost.** One more listing a node, if any node is late. Late nodes sort only once the last of them is back, since the byte bound could not pay for a round of listings after each.
