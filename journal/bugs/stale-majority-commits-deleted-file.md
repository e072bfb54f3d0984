# Two stale machines committed a deleted file that was named literally

Found by a tester, a model, in release 0.8.0.

**How it showed.** With `*/index.cdx` or `--shared-list`, a key was committed twice, and the log called the fresh machine stale.

**Cause.** A listing had the times only of folders that were read, so a deletion from any other could not be proved.

**Fix.** It also has the folder around each name that is looked up, and each list of paths that is a file. A machine with a newer list of paths objects to any difference. A folder that has lost its only file is known for the same one by other files on its device, so one stale machine is passed over then too. Objecting whenever there is no proof was rejected: one machine that lacks a new folder would fail every job.

**Test.** `input/stale_majority_commits_deleted_file`, with `listed` and `alone`; `FilesElsewhereOnItsDeviceVouchForAnEmptiedFolder`.

**Cost.** One more status call for each such folder.
