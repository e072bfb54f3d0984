# Files that 0.4.0 set aside are never taken back

A known issue since [0.5.0](../stored-copies.md), written down by the model that fixed their cause.

**How it showed.** Release 0.4.0 could set sound files aside, under random names. If both copies of a range went that way, it stayed unreadable with its keys on disk.

**Cause.** Only the name said what a file was.

**The fix.** Such a file is listed with its digest, like [any other](file-is-trusted-by-its-name.md). If a segment or chunk of that job has it in the catalogue, the leader tells the node the name. The node checks a copy of the file and stores that.
Nameless sources, recovery files and layers that no version names are still not taken back: the catalogue has no digest that tells them apart.

**Tests.** `test_files_that_were_set_aside_without_their_names_are_taken_back`, and `AFileWithoutItsNameGetsItBackByItsDigest`. Both rename the files as 0.4.0 did; neither runs that release.

**Cost.** Room for a second copy of each such file, until the version is safe.
