# One machine's later snapshot undoes a rollback of all

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** All machines were rolled back. After a power cut, one with an etcd member came back from a later snapshot, and every commit since the rollback was undone, with nothing in `later-records/`. Without pauses it showed in about one run of ten.

**Likely cause.** `judge` in `catalog/descent.cpp` takes etcd for an independent witness, but reads one member, which lay on the same snapshot. That member serves its own keys until the audit finds that they differ.

**Not yet tried.** Sound keepers that are a write quorum could outweigh one keeper and one member, or most members could be asked.

**Test.** The case `later-machine-snapshot-undoes-rollback`, expected to fail.
