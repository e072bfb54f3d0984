# Readers behind one slow link slow the whole cluster

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** With twelve `cat` readers behind 2 Mbit/s, look-ups of 200 KB on a fast link took over 8 s in place of 0.05. 0.6.0 does the same.

**Likely cause.** `net/throttle.cpp` has one window for the whole process, and takes the far link's queue for the node's own.

**Not yet tried.** Clients' connections could be counted apart from nodes', or each host could have its window.

**Test.** The case `slow-readers-block-lookups`, expected to fail.
