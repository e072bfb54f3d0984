# Old foreign folder is taken over

Found by a tester, a model. **It is open.**

**How it showed.** A cluster that began under 0.6.0 takes over another 0.6.0 cluster's data folder, and overwrites its catalogue records.

**Cause, by the tester's reading.** src/catalog/founding.cpp:11 lets any unnamed folder join any upgraded cluster (by reading; the control agrees).

**Fix.** None yet. Refusing every unnamed folder on a host that has served the named catalogue would also refuse that host's own backup from before the upgrade, which must catch up. The two differ only in their jobs' ids, and a catalogue forgets old ones.

**A failed attempt.** Each host noted the inode and birth time of its node's folder, and the node exited on another folder of 0.6.0, unless its keeper's log showed it to be a copy. The case then held, but the three `second-upgrade-*` cases failed:
a backup that is restored and run under 0.6.0, as the manual allows, is an original too. To let in folders that are younger than the note would still refuse a backup that is moved into place.

**Test.** The case `old-foreign-folder-is-taken-over`, which is expected to fail.
