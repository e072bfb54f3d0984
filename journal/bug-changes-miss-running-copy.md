# `cluster down` on a copy of a local cluster's folder stops nothing

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** It exited 0 while the original ran, and `cluster drain` waited without end.

**Likely cause.** `local_cluster.cpp` stops by the folder's own pid files, and `edit_cluster` assumes that all nodes share the folder. Only `up` calls `refuse_twin`.

**Not yet tried.** All `cluster` commands could refuse there. `rotate`, `replace` and `sync` take the same path.

**Test.** The case `changes-miss-running-copy`, expected to fail.
