# What the fixes cost in time

0.6.0 (6ed12ac) and the fixes up to 1dfd55f ran in turn, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Every output was checked.

    sudo python3 -m bench.rig --nodes 16 --size 2G --mbit 100 --nights first,appended,rewritten,unchanged

| Night | Seconds to commit, 0.6.0 | With the fixes | CPU seconds, 0.6.0 | With the fixes |
|---|---|---|---|---|
| first | 3.37, 3.02, 3.21 | 3.09, 3.03, 3.12 | 43.2, 38.2, 39.0 | 37.2, 38.2, 39.3 |
| appended | 0.70, 0.79, 0.81 | 0.82, 0.90, 0.88 | 7.0, 8.7, 9.0 | 9.6, 10.0, 10.0 |
| rewritten | 1.15, 1.24, 1.24 | 1.26, 1.28, 1.22 | 13.5, 14.6, 14.8 | 15.0, 15.9, 15.1 |
| unchanged | 0.30, 0.32, 0.32 | 0.64, 0.67, 0.71 | 2.0, 2.0, 2.5 | 3.3, 3.5, 3.6 |

A first night is as before. An appended night takes about a tenth longer, and an unchanged one twice as long. The likely cause is that a later night now
[reads both copies of its base](bug-later-night-commits-unread-damage.md), which grows with the table and the slowness of its disks; the fixes were not timed one by one. Bytes changed by about 1% on an appended night, and less otherwise.

Not timed: S3, `verify`, CDX filters, listings of very many files, and the later changes to the leader's reports.
