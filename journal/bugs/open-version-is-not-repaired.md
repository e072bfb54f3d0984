# A version that only a reader held was not repaired

Found by a tester, a model, in release 0.8.0.

**How it showed.** An append replaced the version that a long `cat` had open. Two disks were replaced in turn, with a finished repair between, and the `cat` failed.

**Cause.** Pinned versions were only kept readable, which ignores a range with one copy.

**Fix.** They are repaired like the input of an open job. `file_lost` is no longer logged for a version that only readers hold.

**Test.** `tests/cases/copies/open_version_is_not_repaired.py`.

**Cost.** A fault may have a dropped version repaired that its reader was about to close.
