# `If-Match` overwrote a table that had another ETag

**Found by** independent testing of 0.6.0, by a model. A table was removed and made anew while a conditional upload was on its way. The upload replaced it.

**Cause.** The gateway judged the header, and kept only the version's number for the commit. Numbers start from 1 again after `rm`.

**Fix.** The headers are stored with the job as they were sent, and the leader judges them against the whole tag when it accepts the job and when it commits it (`src/protocol/conditions.cpp`). `DELETE` does the same.
So `If-Match: *` and `If-None-Match: TAG` also no longer fail merely because another job has committed. A job with `--if-version N` fails if its table is removed while it is open.

A number that a client learnt before an `rm`, and sends after it, still names the new table's version. Only numbers that never start again would prevent that, and the manual says that they count from 1.

**Test.** `tests/cases/jobs/if_match_overwrites_other_table.py`, and `tests/test_conditions.py`.

**Cost.** A new field in the job's record. The headers of a change may have 4 KiB at most.

**A tester's try at this fix.** Any takedown failed a conditional upload that was under way. The check at the commit now overlooks takedowns, which an upload cannot undo.
