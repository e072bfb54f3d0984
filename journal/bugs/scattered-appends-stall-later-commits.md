# Scattered appends stalled later commits

Found by a tester, a model.

**How it showed.** Once small appends had touched a table's ranges one by one, the leader's sweep after a commit cost the square of the ranges for each kept version.

**Cause.** For each ended job that still owned a segment, the sweep asked every version for its health. To find its cache valid, that walks all jobs whose segments the version names. `perf` put 92% of the leader's time there.

**Fix.** A sweep asks each version once.

**Test.** The case `scattered-appends-stall-later-commits`. With 80 versions of 570 ranges a merge now costs the leader 0.13 s, in one run on a busy machine.

**Cost.** None.
