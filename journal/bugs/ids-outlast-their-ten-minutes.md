# Ids outlast their ten minutes

Found by a tester, a model. **It is fixed.**

**How it showed.** On a cluster with few appends, a request id stayed taken after its ten minutes, so a later append that used it again was refused.

**Cause.** `AppendLog::drop_old` dropped records only 64 at a time, and never the last, which held the count.

**Fix.** Whatever is due goes once the oldest record is 30 s overdue. If that is all of them, an empty record takes over the count. Emptying the last record in place would have been wrong: a late copy of its post would have had a valid ticket, and been stored twice. On a quiet cluster the log's clock is not stored, so an election can still prolong an id by up to ten minutes.

**Test.** The case `ids-outlast-their-ten-minutes`, which showed the bug before the fix, and `AppendLogTest.ALonePostIsForgottenInTimeAndItsLateCopyIsRefused`.

**Cost.** A cluster with few appends makes at most one more catalogue write in 30 s, for ten minutes after an append.
