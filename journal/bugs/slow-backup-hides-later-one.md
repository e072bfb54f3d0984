# A slow backup overwrote the record of a later one

Found by a tester, a model, by reading.

**How it showed.** A backup's client was paused once its backup had appeared, and went on after a second backup. `restore` from an old copy of the place then exited 0, and served a key that was taken down between the two.

**Cause.** The leader kept whichever [record of the last backup](same-cluster-restores-old-copy.md) came last.

**Fix.** It keeps a record of the same series that has a later date and no lower number. Numbers alone would forget [a backup on an old mount](backup-on-old-mount-is-forgotten.md). Dates alone would let one wrong clock freeze the record. So the slow client still wins if the later one's clock is behind by more than the time between their starts, or if the place was begun anew meanwhile.

**Test.** The case `slow-backup-hides-later-one`.

**Cost.** None in format or protocol. Not timed.
