# Another dataset's load failed a load that was cut off

Found by a tester, a model.

**How it showed.** A `load --patience 10m` whose host gets resets for 40 s fails with "the client went away" if anyone has since begun to load any other dataset.

**Cause, by the tester's reading.** A load's record has no name of its dataset, so `table_of` is empty for all, and `job_ahead_of` (src/leader/jobs/job_queue.cpp:36) takes all loads for uploads to one table. `is_in_the_way` (src/leader/jobs/job_loaders.cpp:47-51) then takes any later load for the first one's retry. By reading.

**Fix.** A load tells the leader its dataset's name as it begins, and yields only to a later load of that name.

**Test.** The case `other-datasets-load-fails-cut-off-load`.

**Cost.** The name is not stored. After a change of leader, a killed load keeps its room for its `--patience` or until `job cancel`, even if it is retried. The retry does not wait for it.
