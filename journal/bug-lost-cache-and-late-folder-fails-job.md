# A lost cache fails a night that has an older new file

Found by a later tester, a model, as what [this fix](bug-lost-cache-fails-a-night.md) leaves. **It is open.**

**How it showed.** A folder was renamed into place a night late, and a node came back with an empty disk in mid-job. The job failed with "this node does not remember which files the table has".

**Likely cause.** Without its cache a node only guesses the old files by their age, and has nothing to fall back on.

**Test.** The case `lost-cache-and-late-folder-fails-job`, which is expected to fail, and can miss.
