# A committed job was later called cancelled

**Found by** independent testing of 0.6.0, by a model. A machine came back with files of a job whose record had been dropped. `job wait` then said that nothing was committed.

**Cause.** The leader makes up an ended record so that such files can be deleted, and served it like any other.

**Fix.** Status, report, wait and cancel refuse a made-up record, as they do a missing one.

**Test.** `tests/cases/jobs/old_commit_reported_cancelled.py`, and `JobHistoryTest.FilesThatComeBack`.

**Cost.** None.
