# Old foreign folder is taken over

Found by a tester, a model. **It is open.**

**How it showed.** A cluster that began under 0.6.0 takes over another 0.6.0 cluster's data folder, and overwrites its catalogue records.

**Cause, by the tester's reading.** src/catalog/founding.cpp:11 lets any unnamed folder join any upgraded cluster (by reading; the control agrees).

**Fix.** None yet. Refusing every unnamed folder on a host that has served the named catalogue would also refuse that host's own backup from before the upgrade, which must catch up. The two differ only in their jobs' ids, and a catalogue forgets old ones.

**Test.** The case `old-foreign-folder-is-taken-over`, which is expected to fail.
