# A machine that was frozen with its clocks served stale reads

Found by a tester (a model).

**How it showed.** A node stood still for 8 s while a takedown and a rollback were confirmed. Its next look-ups showed neither.

**Cause.** It judged its read lease by its own clock alone.

**Fix.** Once an HTTP request has come, the node reads the boot clock of a machine that follows it in the cluster file, or else of a keeper (`src/catalog/clock_witness.h`). So does a leader before it shows a table to anyone. Requests that wait together share a reading. If the two clocks have not run alike since the last reading, or no machine can tell, only leases that were asked for afterwards count: the read lease, the lease on tokens, and a leader's proof of office.

That call cost [33 to 45% of the look-ups](../what-the-later-fixes-cost.md#look-ups-under-load). So a holder now puts its clock in its reply, and a node with steady readers reads first and checks just before it responds. If that check raises doubt, nothing has been sent, and the request is served again under new leases. Only a look-up that called no other machine still needs a reading of its own, which any later reply to another look-up also gives.

Two other ways were rejected by argument. Polling the keepers for each look-up would not grow with the nodes. Moving the node's clock forward would make a keeper forget leases that it has just granted.

A freeze is missed if it is shorter than the two readings took plus 10 ms, or if the other machine [froze for just as long](machines-frozen-together-serve-stale-reads.md). The leader's [other answers](frozen-leader-answers-from-old-records.md) and [rotated tokens](frozen-vm-serves-rotated-token.md) got their checks later.

**Test.** `tests/cases/reads/frozen_vm_serves_stale_reads.py`.

**Cost.** One round trip for each batch of HTTP requests that call no holder on another machine, and of openings at the leader. Keepers read each other's clocks every 30 s. A node's first request also waits for its leases to be renewed.
