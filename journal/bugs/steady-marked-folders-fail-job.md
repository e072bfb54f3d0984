# Folders that arrive with a fresh `_SUCCESS` can fail a job

Found by a tester, a model, that tried [the fix for arriving folders](steady-folders-fail-job.md). **It is open.** Nothing is committed.

**How it shows.** Staged folders keep getting a `_SUCCESS` file and being renamed into the input. From 2 to 9 of 15 jobs fail with "input is missing or has changed".

**Cause.** The last round of `FileLister::find` skips a folder that was moved after the listing, but knows it by a time of modification from before. One with a fresh marker looks like an old folder with a new entry, so it is taken in.

**Not tried.** Skipping those too could leave out an old, busy folder that a stale listing lacked.

**Test.** The case `steady-marked-folders-fail-job`, marked. It is a race, so it can miss.
