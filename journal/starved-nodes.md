# Many small nodes on few cores

## The problem

1,000 processes of 64 MiB on one machine were reported to take 25 s for 10 GB with release 0.7.0, and 14 s with 0.6.0. They sent half as many messages again, and up to a quarter more bytes.

All runs here are of `python3 -m bench.scale`, with 10 MB of `urls` a node, on a machine that other work kept busy. Each is a single run, and was checked. CPU time moves by a tenth between identical runs.

## Finding it

With 1,000 processes on 32 cores, the gap was small: 15.2 s against 12.9, with equal messages and bytes. It grew when 400 processes shared four cores and a real disk.

| 400 nodes on 4 cores | Seconds | CPU, s | Ranges raced, of 124 | Messages | Wire / N |
|---|---|---|---|---|---|
| 0.6.0 | 30.0 | 117 | 3 | 308,000 | 0.225 |
| 0.7.0 | 37.6, 37.1 | 146, 144 | 19, 10 | 337,000, 316,000 | 0.238, 0.228 |
| Now | 32.1, 28.5 | 125, 111 | 2, 0 | 120,000, 118,000 | 0.220, 0.218 |

In the first run of 0.7.0 a starved node was also declared lost.

**The extra messages and bytes are races.** The byte bound pays for only 124 ranges, so each owner has one, and most nodes are idle and free to race. An owner shows no progress until its range ends. Once a few
ranges have ended early, all the others seem late, just before they end too. Their racers then take the cores that the originals need. Racing half of the ranges would give the reported figures, but no run here raced that many.

The rule for races was the same in both releases. 0.7.0 took a tenth to a quarter more CPU, with a third more threads, and we did not trace that to one change.

## What each change gains

| Change | Gain |
|---|---|
| While ranges keep ending and over four owners are at work, a range is raced only if it seems to need three times what a racer would | The races above |
| The smallest packets are sized to fill a reply once packed. They had 6 KB, so a slice took three calls | 304,000 messages became 109,000, with 2% fewer bytes. The network's threads fell from 28 to 23% of the CPU |
| The network's tick visits only connections that are in use, and sweeps the rest every 2 s at most | The tick itself fell from 1.2% of the CPU to 0.4% |

| 1,000 nodes on 32 cores, in turn | Seconds | CPU, s | Messages | Wire / N |
|---|---|---|---|---|
| 0.6.0 | 11.9 | 279 | 758,000 | 0.226 |
| Now, with all other changes since | 9.7 | 231 | 280,000 | 0.222 |

## What failed

- **Holding back the races of the last few owners too.** The simulation's chains of nights then saw too few cancellations for their own guard. Those races are cheap, and they are the ones that a slow node needs.
- **Packed runs for inputs of 10 MB.** The same CPU, and 7% more bytes.

## What is left

Half of the CPU is the job's own work in user mode. The network's threads have 23%, mostly to make one connection for each slice, and threads that wake only to look at the time have 7%.
Every wake finds a cold cache, so fewer wakes would gain more than cheaper ones.
