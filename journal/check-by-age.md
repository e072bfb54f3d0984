# Check by age

## The problem

A `merge` of one line read both copies of the whole table, to be sure that the new version rested on sound files. It could not just stop. The scrubber read 4 MB/s, only
on an idle node, and began again at each restart. So 10 TB took a month at best, a busy node checked nothing, and nobody could see either.

## The rule

The scrubber takes the oldest check first. For each file it works out the share of the time that would have it, and all before it, read within nine tenths of a day, and
caps that at a twentieth. The same sum for seven days has no cap. The larger share wins. The speed is that of recent checks, so load raises the share.

`checks` keeps when each file was last read, and a hash of its device, inode, size and both times. A `merge` skips a file that passed with that status less than seven days ago.
A `submit` reads all that it keeps, since its input may be deleted next.

## Choices

These were reasoned, not measured.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a restart go on? | At the oldest check, which needs no more state | A saved cursor knows nothing of the checks that jobs and `verify` make |
| Who decides to skip? | The holder, which can look at the inode | The leader would need every file's age, and would miss a file that was just overwritten |
| Which clock? | One that follows the wall clock forwards only. A log from the future makes all files overdue | The steady clock stops in a suspend, and the wall clock can go back |
| A base is renamed to a layer | Its pass is carried over, if it held just before | A rename changes the inode, so a merge would read the base once more |
| What does `ls` show? | One age for the cluster, from heartbeats | An age for each table needs a message for each check |

A small idle store is still read at 4 MB/s, and so every 30 s at best. One case cannot be seen: a clock that is set back while the node is down, by less than the time that it is down, and is
never put right. Checks then seem younger by that much, once.

## Measurements

`scrub_pace_test.cpp` simulates three weeks on a node that is never idle and restarts every five hours:

| Stored, and the disk's speed | Oldest check, in days | Share of the time |
|---|---|---|
| 1 TB at 1 GB/s | 0.91 | 1.3% |
| 1 TB at 100 MB/s | 2.38 | 4.9% |
| 10 TB at 80 MB/s | 6.30 | 22% |

`bench.small_merges` on 4 nodes, for tables of 200, 800 and 3,200 MB of URLs. The machine was overloaded, and far more so for the new program, so the seconds cannot be compared.

| Merge | | Release 0.7.0 | With seeks and checks by age |
|---|---|---|---|
| One line | MB read | 108, 382, 1,414 | 0.5, 0.5, 0.5 |
| | seconds | 0.32, 0.42, 0.75 | 0.67, 0.60, 0.73 |
| One line, before any check | MB read | 108, 382, 1,414 | 77, 262, 904 |
| 0.3% | MB read | 193, 655, 2,361 | 29, 55, 149 |
| | µs of CPU a new key | 572, 138, 73 | 186, 84, 36 |

The third row is what every merge would read without checks by age. Writing a file is not recorded as a check, so it is paid once, by the scrubber or by the first merge.
A merge of one line still took 0.4 to 0.8 s of CPU, which has not been profiled.
