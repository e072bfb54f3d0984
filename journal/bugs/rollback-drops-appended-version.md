# A rollback let an appended version go

Found by a tester, a model.

**How it showed.** After a rollback, the only version with a table's appended lines was deleted when another table's job was mirrored.

**Cause.** An appended version was kept by its place in the list, and a rollback moves only its target.

**Fix.** A job's version and those that appends made from it count as one for `--keep`, by whichever was current last. Of the appended ones, only the one that was current last stays. A rollback thus never lets a version go.
Keeping an appended version just while its job's version is kept would not do: after a rollback to it, the next commit would drop the version that it had just replaced.

**Test.** The case `appends/rollback_drops_appended_version`. `versions_test.cpp` tries seeded histories.

**Cost.** None.
