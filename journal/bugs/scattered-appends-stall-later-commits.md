# Scattered appends stall later commits

Found by a tester, a model. **It is open.**

**How it showed.** Once small appends have touched a table's ranges one by one, the leader's sweep after a commit costs the square of the ranges for each kept version.

**Cause, by the tester's reading.** src/leader/tables/table_manager.cpp:474 forgets all sweeps at each commit. Line 499 then calls `is_shared_at_risk` for every dead job that still owns a segment. That calls `health()` of every version, whose `files_version()` walks all such jobs again, just to find its cache valid. Confirmed: `perf` puts 92% of the leader's time in `files_version`.

**Fix.** None yet.

**Test.** The case `scattered-appends-stall-later-commits`, which is expected to fail.
