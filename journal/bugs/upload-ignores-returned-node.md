# An upload never used a node that was down when it began

Found by a tester (a model).

**How it showed.** Of three machines, one was down as an upload began, and returned. When another went down, the upload failed, though two were up.

**Cause.** The nodes for its chunks were fixed at the start.

**Fix.** Nodes that were down are spares: one is tried for a second copy once all other partners have failed. A node that loads its own files has spares too.

**Test.** The case `upload-needs-returned-node`. In the tester's case the second node returned after 40 s, which an upload had since learnt to wait for, so here it stays down.

**Cost.** When all partners fail, a spare that is still away can cost a chunk 5 s more.
