# A `lift` in mid-job spoilt the report

**Found by** independent testing of 0.6.0, by a model. A job that reused files reported no removed lines, no reused files, and all listed keys unmatched.

**Cause.** Whether the base's files could be reused was asked anew at each use, and the answer changed with the lift.

**Fix.** Takedowns are looked at only where a job decides on reuse. Later steps read the base's list, which does not change.

**Test.** `tests/cases/takedowns/report_wrong_after_lift.py`.

**Cost.** None.
