# Reads starved behind the leader's scans

**How it showed.** Found by independent testing of 0.6.0 (a model). With 7,083 ranges, copies moving and a leader on a seventh of a core, 753 of 800 reads failed with "no reply". It is the likely cause of
the reads that failed on 800 machines; that was not run again.

**Cause.** Any change of files makes the leader pass over all ranges. The pause between passes was fixed and counted from their start, so on a slow core they ran back to back, under the lock that each open needs.
Opens took that lock one at a time, and got about two turns a second. Each also added up all ranges.

**Fix.** Whoever holds the lock answers all opens that wait, so none waits for more than one step. Those whose connection has closed are dropped. After a long pass the leader rests from passes for as long again.
A version's totals and part numbers are added up once.

**Test.** The case `stress/readers-starve-behind-scans`, and `OpensThatWaitAreAnsweredByTheNextStep` in `tests/simulation/recovery_test.cpp`.
The case can miss: in one run beside the fix, 0.6.0 failed no read but took 20 s for the 800. The fix took 2 s, in both of two runs.

**Cost.** Repairs and moves on an overloaded leader get at most half of its time. Eight bytes for each range of each version.
