# Ten thousand nodes and 300 TB

One leader hands out every range and knows every file. The question was whether that holds at ten times the
cluster that we can run, and what gives way first.

The figures here are of a stand-in for the leader. [The real one](real-leader-in-simulation.md) has since taken its place.

## The simulation

`build/simulate_scale` drives the real `JobMachine`, `Custodian`, `size_job` and `tally` through one job: 10,000
nodes with 3 GiB and 30 GB of shared input each. One node dies for good when half the ranges are safe.
The nodes are models with **assumed** speeds (sorting at 100 MB/s, links of 100 Mbit/s, 0.43 N on the wire), so
simulated seconds are no forecast. The leader's seconds are real: wall time inside the product's logic, on
one core of a shared AMD EPYC, one run each. Sockets, parsing, heartbeats and etcd are not included.

| Phase, 138,909 ranges | Simulated | Leader busy, at first | Leader busy, now | Longest turn | Commands | Their bytes |
|---|---|---|---|---|---|---|
| Sort | 375 s | 37.4 s | 1.5 s (0.4%) | 21 ms | 20,000 | 0.5 MB |
| First half of the exchange | 513 s | 67.8 s | 9.3 s (1.8%) | 149 ms | 85,672 | 4.7 MB |
| From the loss to commit | 777 s | stopped after 2 min | 27.9 s (3.6%) | 415 ms | 163,315 | 23.7 MB |
| Mirror | 995 s | stopped after 2 min | 5.9 s (0.6%) | 1,560 ms | 138,909 | 2.5 MB |

Release 0.2.0 cuts the same job into 152,587 ranges. Its leader was busy 0.3, 3.8, 4.9 and 0.8% of those phases, in one
run on a loaded machine.

At commit the leader's list of files takes 172 MiB, the plan 358 KiB (with synthetic 16-byte splitters) and the
manifest 1.7 MiB (with most of its totals zero; real ones take about 15 B more a range).

Three things grew with the product of two sizes:

| Cause | Change |
|---|---|
| Every 100 ms the leader went through all sources, and through all ranges to find one to race | The period grows with the cluster: 2 s at 10,000 nodes |
| Each of the 64 sources that replace a lost one had every range judged again | Only a source that goes does that. A new one is in no finished range's lineup |
| After each copy, the custodian visited every node's queue | It visits only nodes that have gained work or room |

## What limits 300 TB

The rest is **on paper**, from the constants in the code.

- **Slices.** Each range calls every origin: 1.4 billion slices of 140 KB, at three calls or more each. A node
  answers about 130 slices a second, and seeks in each of its runs for each. That needs flash or page cache.
- **Connections.** A node keeps 20,000, so it needs a higher limit on open files than many hosts grant, and
  36 MB for their TLS state. Its handshakes are 5 MB, which the bound pays for only because D is large.
- **Failures.** In the spread state every range rests on every origin. Each node lost before commit cancels the
  ranges in flight, 30,000 of them or a fifth of the job, and has every finished range read again for a
  spare. Here that stretched the second half from 513 s to 777 s. If a machine fails once a year, one of
  10,000 fails every 53 minutes, so about one job in three pays this.
- **A second failure before the mirror is done** makes nearly every unmirrored range unreadable, unless the first
  has been repaired by then. This, not the leader, is the real limit. Such a cluster needs lineups
  confined to groups of machines, which means two levels and a second trip for the keys.
- **Noticing.** Heartbeats slow to one in 50 s, so a silent node is declared lost only after 112 s, and it holds
  up every range meanwhile. A node that refuses connections is noticed at once.

## The same simulation as a test

`src/job/simulation_test.cpp` runs 3,000 seeded schedules on 3 to 16 nodes in about 4 s: power cuts, empty and old
disks, pauses, slow nodes, failed tasks, drains and changes of leader. It judges what survives from the simulated
disks alone. It found one bug, in about one schedule of a hundred: under `--mirror never` a drained node kept
segments and spares for ever. With the fix, 20,000 schedules passed.

Planted bugs, and how many of the 3,000 schedules failed:

| Bug | Schedules |
|---|---|
| Commit without a second copy | 234 |
| No spare for keys from the owner's own machine, once a range has to be protected again | 286 |
| Runs deleted before the mirror is done | 849 |
| A lineup that has a split twice | at least 3 |
| Commit before the runs are synced | 882. At first none: simulated syncs always beat the ranges. Now some take 4 s |
