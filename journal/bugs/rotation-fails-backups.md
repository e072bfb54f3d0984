# `cluster rotate --finish` made sound nodes count as lost

Found by a tester, a model.

**How it showed.** While a job ran beside `rotate --finish`, the leader declared nodes lost for a moment. A `backup` or `restore` that began then exited 1, saying that a node was down.

**Cause.** Nodes keep connections that they made with the old token, until the network's next tick closes those. A call that came in between was refused, and the leader takes a refusal for a fault of the node. A closed connection it merely tries again.

**Fix.** Such a call is neither served nor refused, but held until its connection has closed. The repeat then uses the new token.

**Considered.** Dialling anew as soon as the rotation begins. That would also spare calls that are under way, but a busy connection would have to be drained beside its successor.

**Test.** The case `rotation-fails-backups`, which held in 6 runs of 6.

**Cost.** None.
