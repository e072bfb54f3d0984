# Readers behind one slow link slow the whole cluster

Found by a tester, a model, that tried the fixes.

**How it showed.** With twelve `cat` readers behind 2 Mbit/s, look-ups of 200 KB on a fast link took over 8 s in place of 0.05. 0.6.0 does the same.

**Cause.** `net/throttle.cpp` had one window for the whole process, and took the far link's queue for the node's own.

**Fix.** Each host of clients has its own window. Nodes still share one. If the node's own link is the thin one, each window settles at half a second of its share, as those of several processes do.

**Cost.** A new host starts with 16 KiB, so many new hosts at once queue more on a thin link than before. Not timed.

**Test.** The case `slow-readers-block-lookups`.
