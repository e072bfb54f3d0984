# Each read held two copies of a takedown

**Found by** independent testing of 0.6.0, by a model. 32 HTTP reads and a job took a node of 1 GiB to 1,066 MiB.

**Cause.** Every open table had the list packed and unpacked.

**Fix.** The reads of one process share a long list, which one of them fetches (`src/client/reading/taken_down.cpp`). The peak in that case is now 200 MiB. [Exports by nodes](exports-copy-takedown-per-part.md) followed later.

**Test.** `tests/cases/stress/takedown_copies_pass_memory.py`.

**Cost.** None seen.
