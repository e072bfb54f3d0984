# A restore dropped overlapping takedowns

Found by a tester, a model. **It is fixed.**

**How it showed.** Two of five takedowns came back, so lifting one showed keys that another had hidden.

**Cause.** The fix of [amended takedowns](amended-takedown-bars-restore.md) shortens lists that would not fit. It counted alike lists each time, where the leader counts them once, and then shortened all takedowns.

**Fix.** Alike lists count once, and short takedowns stay whole. Long lists that really do not fit still share their keys, so lifting the first shows those.

**Test.** The case `restore-drops-overlapping-takedowns`, which failed after that earlier fix.

**Cost.** None.
