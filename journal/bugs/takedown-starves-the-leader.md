# A long takedown kept the leader from answering

**Found by** independent testing of 0.6.0, by a model. After a takedown of 120,000 URLs, most of 300 readers failed, and the next job on 150 nodes took half a minute or more.

**Cause.** The leader rebuilt and packed the whole list for each reader and each node, under its lock.

**Fix.** A few keys are still sent at once. A long list is only named, and read in pages of 64 KiB from a copy that is packed once (`src/leader/hidden_lists.cpp`). The reader of a part gets only its range's list.
Caching the packed list alone was the first plan, but a thousand replies that each hold all of it would pass the leader's memory. In one run each, no reader failed and the job took 1 s.

**Test.** `tests/cases/stress/takedown_starves_readers.py`, `takedown_stalls_next_job.py`, and `tests/test_long_takedowns.py`.

**Cost.** A round trip for each page. The leader keeps packed lists of up to 1/32 of `--memory`, beside the one that was read last.
