# A folder that is renamed into place fails a running job

Found by independent testing of 0.6.0, by a model.

**How it showed.** "Input is missing or has changed", for a file that was not the job's.

**Cause.** Late arrivals were told by each file's time of change, which a rename of its folder leaves alone.

**Fix.** A node whose listing differs tries once more, without what lies behind a link or a folder that has changed since. As before, only the fingerprint decides.

**Left.** A folder that gets further entries after its rename looks like one of the job's own, which [a later fix](arriving-folder-with-marker-fails-job.md) deals with.

**Tests.** The case `arriving-folder-fails-job`; `src/input/awkward_input_test.cpp`.

**Cost.** One more listing before a job fails.
