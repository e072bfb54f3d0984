# A delete among many captures of one second took minutes

Found by a tester, a model.

**How it showed.** A `/delete` of 3,000 lines took over 100 s where 15,000 captures had their key and time. It kept its turn after its client had left.

**Cause.** Each stored line was compared with each posted one of that key and time, which was parsed anew for it.

**Fix.** The posted lines are indexed by hashes of their text and of their record, or else of their usual fields. The old comparison still decides among those that match. The search also ends when its client leaves, which has no test of its own. Lines with no record that differ only in unusual CDXJ fields are still compared pair by pair.

**Test.** The case `delete-within-one-second-is-quadratic`.

**Cost.** About 64 bytes more for each posted line.
