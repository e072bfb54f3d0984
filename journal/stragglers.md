# What one bad node costs

**The aim.** One node killed, paused, cut off or slowed tenfold at the worst moment should cost at most 1.25 times
the fault-free time, for a job of a minute or more. `bench/fault_timing.py` runs 2 GB of `urls` on 16 nodes at
5 Mbit/s, so that the links and not the shared cores set the time. [durability.md](../docs/durability.md) has the
current figures.

| Time / fault-free, one run each | First build, fault at 85% | After the fixes, fault at 95% |
|---|---|---|
| No fault | 78.6 s | 75.4 s |
| Slowed | 1.09 | 1.07 |
| Killed | 1.17 | 1.21 |
| Paused | 1.25 | 1.28 |
| Cut off | 1.26 | 1.31 |
| Leader killed, paused, cut off | 1.25, 1.25, 1.24 | 1.30, 1.29, 1.29 |
| Leader slowed | 1.34 | 1.37 |

The later moment is the harder one, so the columns do not compare builds. The aim is met for a slowed or killed
follower, and **missed** for the rest.

**Why.** A lost node adds 110 to 120 MB to 535 MB, or 13 s on 15 links. By estimate, a little under half is its ranges,
rebuilt from whole keys without the text models, and the rest is spares for its keys, each with another copy of
the order. Silence and an election add 5 to 7 s, during which the links are idle. A slowed leader usually loses its
lease and is absent when its successor takes stock, so it costs a lost node and then returns as a straggler.

Not built: sorting a lost range afresh in place of rebuilding it would save about 2 s, but would make the job need
its input again. Leaving the order out of a second spare would save about 1 s.

## What the runs found

- **A sound leader stepped down** three times in 16 runs with no fault near. On a saturated link a renewal of the
  lease missed its 600 ms, and new TLS connections to the other members did not finish in the time left. Every range
  under way was then done again. The lease is now renewed through all members at once, on kept connections. It did
  not happen in the 27 later runs whose logs were read.
- **Asking for a report called off the mirror's copies**, and any rebuilds, because counting their bytes told the nodes that
  the job was over. `tests/test_jobs.py` now fails if it does.
- **Copies in a queue looked like stragglers.** With `--mirror before-commit`, 153 and 169 of 502 ranges were raced.
  A copy is now raced only when most nodes are idle or its node is known to be slow: 21 and 31 races.
- **The last ranges** were raced after twice their usual time, which is measured on busy links. Once most nodes are
  idle the limit is now the usual time. These runs show no gain from that: a slowed leader cost about the same.

## Every node killed

Halfway through, all nodes and etcd members were killed and restarted. The disks were in memory, so this measures
time only; the fault harness is what drops unsynced writes. Of the ranges finished on disk, 214 of 215, 214 of 218,
216 of 219 and 213 of 215 were kept, against an aim of nine tenths. The job went on after 2 to 5 s. Ranges under way are
lost, and the first of those runs sent 7% more bytes than one with no fault.

In one more run the script restarted a node before its old process had let go of its folder, so that node stayed
down. The job committed after 114 s, but reported `ranges_kept` as 0: it counts only ranges that are already safe.
