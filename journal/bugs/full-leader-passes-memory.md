# A full leader with long keys passes `--memory`

Found by independent testing of 0.6.0, by a model.

**How it showed.** It reached 67 to 76 MiB of 64.

**Cause.** At 64M the spill budget, from which the leader takes its quarter, is under 3 MiB. Three jobs on keys of 1 MiB take even a follower to 58 MiB, because one's sort or training overlaps the others' samples and ranges.

**First attempt.** A node whose leader has overdrawn the spill budget lends the sort's memory to no range, and trains on the small sample. That is kept, but peaks were still 56 to 65 MiB: heap profiles showed no large item, only many stages with a few copies of a long key each.

**Fix.** Once what the leader stores leaves less than 58 MiB of its node's memory, jobs run one at a time. Four runs then peaked at 48 to 51 MiB. Their later rounds are refused for the leader's quarter, as they are in 0.6.0.

**Rejected.** Giving the leader no ranges would keep it from updating the copies that it holds, and so cost later nights their bytes.

**Cost.** At 64M, a leader that stores over 6 MiB runs one job at a time, and an urgent one beside it. From 78M on nothing changes.

**Test.** The case `full-leader-long-keys`.
