# A request id that release 0.4.0 had stored took other input

Found by reading the code, and then reproduced with that release.

**How it showed.** After the upgrade, a `merge` of another file with the old id exited 0 with the first job's verdict. Its keys were not in the table.

**Cause.** 0.4.0 kept no digest of an upload, and a missing digest counted as a match.

**Fix.** Such a retry is refused. The message names the first job, and says whether it has committed.

**Test.** The case `old-request-id-takes-other-input`.

**Cost.** An identical retry of an upload that 0.4.0 took is refused too, since nothing tells the two apart.
