# A mirror that does not fit never ends

Found by a later tester, a model. **It is open.**

**How it showed.** Four disks had room for the commit, and for the mirrored table, but not for both. All filled up, and copies were sent again and again. `job status` said "mirror running". The table read correctly.

**Likely cause.** `ReplicaRepairer` retries a failed copy without end, and keeps no error. It frees no run while any range is unmirrored, so the mirror never makes room for itself.

**Test.** The case `mirror-without-room-never-ends`, which is expected to fail, and can miss.
