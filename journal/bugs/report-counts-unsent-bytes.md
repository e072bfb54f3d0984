# After resets, a report counted bytes that never left their machine

Found by a later tester, a model.

**How it showed.** With 3% of one node's packets answered by a reset, the report had 450 to 830 KB more than TCP's sequence numbers.

**Cause.** Bytes count when they are written to the socket, and a reset throws away what the kernel still holds.

**The fix.** A connection remembers who pays for its latest writes. When it is broken off, it asks the kernel how much was never sent (`SIOCOUTQNSD`), and takes that off those jobs' counts.

**Not fixed.** Bytes that were already in a round of counts, or that a killed process left in its sockets, stay counted. Both err on the safe side of the bound.

**Test.** The case `report-counts-unsent-bytes`.

**Cost.** A comparison for each frame written, and a system call for about every eight changes of payer on a connection. It was not timed.
