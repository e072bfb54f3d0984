# A cut of 27 s failed `load --local`

Found by independent testing of 0.6.0, by a model.

**How it showed.** The load failed as the link came back, well within `--patience`: "cannot store the input on two machines".

**Cause.** Whoever stores a chunk gave up after 20 s and six tries, whatever the patience. A longer cut hid that, since the client's call then broke and was made again.

**Fix.** The node is told the load's patience, and tries for that long while others cannot be reached. An upload for a job does the same with the job's. Other failures, such as full disks, still end it after 20 s.

**Test.** The case `local-load-fails-on-cut`.

**Cost.** A load whose partners are all gone for good fails after `--patience`, and not after 20 s.
