# A delta that is put back over its rewritten file counts as a copy

Found by a later tester, a model.

**How it showed.** A backup from just after a merge was copied back once the deltas had been rewritten whole. The node deleted their parents. `verify` exited 0 and `at_risk` was 0, but after one machine was lost `cat` failed.

**Cause.** A check compared only the digest, which a delta shares with its whole form, so the node missed that the file now had a parent. And nothing looked at a file that was overwritten in place.

**The fix.** A check also compares the file's size and parent, syncs a form that is new to it, and follows the parent that the file has just named. The listing every 15 s checks each file whose size has changed, before it takes
any that has come back, so the parent stays. A delta whose parent has gone by then is set aside and replaced. Recovery files of one range share a digest too, so they are now held to the sources that they cover.

**Tests.** The case `backup-over-flattened-file`; `ADeltaThatIsPutBackOverItsWholeFormKeepsItsParent` and `ADeltaThatIsPutBackWithoutItsParentIsNoCopy` in `store_content_test.cpp`.

**Cost.** One `stat` of each file every 15 s. It was not timed.
