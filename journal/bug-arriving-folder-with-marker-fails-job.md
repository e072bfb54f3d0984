# A folder that is renamed into place and then marked fails a running job

Found by a later tester, a model, as what [this fix](bug-arriving-folder-fails-a-job.md) leaves. **It is open.**

**How it showed.** The job failed with "input is missing or has changed", though none of its files had.

**Likely cause.** A folder counts as a late arrival only if its time of modification is old, and a new entry sets that time.

**Test.** The case `arriving-folder-with-marker-fails-job`, which is expected to fail, and can miss.
