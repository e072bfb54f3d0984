# A merge of deltas cut a check short

Found by a tester, a model, in release 0.8.0.

**How it showed.** A `submit` committed without reading a holder's rotten whole file, and the loss of the other holder then lost the range.

**Cause.** `Store::check` found the next layer through the one that it had just read. If a compaction had deleted that one, the walk ended, and the check passed.

**Fix.** After each layer the walk starts from the top again, and skips those that it has read. A file that is deleted during its check fails it as missing. Commits, `verify`, repairs and moves all use this walk.

**Test.** `tests/cases/copies/compaction_cuts_check_short.py`.

**Cost.** None.
