# Old foreign folder is taken over

Found by a tester, a model. **It is open.**

**How it showed.** A cluster that began under 0.6.0 takes over another 0.6.0 cluster's data folder, and overwrites its catalogue records.

**Cause, by the tester's reading.** src/catalog/founding.cpp:11 lets any unnamed folder join any upgraded cluster (by reading; the control agrees).

**Fix.** None yet.

**Test.** The case `old-foreign-folder-is-taken-over`, which is expected to fail.
