# After a rollback of all machines with their memory, one machine's later state undid writes

Found by reading the code, and shown by a test on real keepers and etcd. **It is fixed, if the leader's clock is right again after the rollback.**

**How it showed.** All machines return to snapshots with their memory, so the leader's term goes on. The abandoned history has made 50 more writes in that term, and the new one makes one. A keeper that returns with the
abandoned state has the higher stamp and the same terms, so it passes for the newest of one history.

**Fix** (`next_sequence` in `src/catalog/descent.cpp`). The high bits of a write's sequence number keep up with the clock, in seconds, and the low 20 go on counting writes. So what is written after a rollback is higher than all that
the term had written before it. If the abandoned history went on to later terms, the first write of each says where the one before ended. A keeper that is two writes or more beyond that end has a confirmed write which that history lacks, and
[the two are weighed](later-machine-snapshot-undoes-rollback.md). That needs no common term, so it also shows a fork of [over 32 elections ago](many-elections-hide-abandoned-history.md).

Sequence numbers never fall, so a wrong clock only takes this evidence away.

**Rejected.** A digest of each write's past needs no clock, but the other side must then remember the digest of every write since the fork. Any window is used up by a day's work.

**Left.** If the clocks went back with the snapshots and are still behind the abandoned history's last write, that history wins as before. No case shows it: a case can restore one machine with its memory, by letting a twin live its future, but not a leader within its term.

**Tests.** `LostDisks.AKeepersLaterStateOfTheSameTermDoesNotUndoWritesSinceARollback`, `Descent.AForkWithinOneTermShowsHoweverManyElectionsFollow` and `Descent.WritesThatWereNeverConfirmedAreNoHistoryWhateverTheClocksSay`.

**Cost.** Six more bytes for each stamp in a keeper's messages and log, and longer names in `later-records/`. The formats are the same.
