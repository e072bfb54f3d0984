# A lost cache fails a night that has an older new file

Found by a later tester, a model, as what [this fix](lost-cache-fails-a-night.md) leaves.

**How it showed.** A folder was renamed into place a night late, and a node came back with an empty disk in mid-job. The job failed with "this node does not remember which files the table has".

**Cause.** Without its cache a node only guesses the old files by their age, and has nothing to fall back on.

**Fix.** A running job no longer depends on a cache. If the old files are too scattered to name, the lister names a time, and the files on the wrong side of it. If those are too many as well, the night
compares keys, and the report says why.

**Tests.** The case `lost-cache-and-late-folder-fails-job`; `tests/test_many_files.py`.

**Cost.** A night reads all files again if thousands of old and new ones are mixed both by name and by age. Finding the time takes four passes over the listing, which were not timed.
