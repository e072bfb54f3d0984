# Folders that keep arriving fail jobs

Found by a tester, a model.

**How it showed.** With no fault, finished folders were renamed into the input at five a second. 6 of 15 jobs failed, and named only the arrivals. With `--local` most did, since every node now looks twice.

**Cause.** A node works out the late folders from one walk, and walks again without them. A folder that arrived between the two was in no set, and its files have old times.

**Fix.** If that fails, the node works them out again, and this time also skips every folder that was renamed after the listing. The fingerprint still decides.
To filter the first walk would be more exact, but a listing does not keep the links that it has merged. That was not tried.

**Tests.** The cases `steady-folders-fail-job`, `steady-folders-fail-local-job` and `steady-folders-fail-job-on-own-files`.

**Cost.** Two more walks on a node, when a folder arrives between the first two.
