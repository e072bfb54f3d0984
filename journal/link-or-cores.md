# Is it the link or the cores?

## The problem

On 32 real one-core machines at 100 Mbit/s, 1 GB each of URLs took 33.6 s where its bytes need 20 s. The sort took 5.8 s. In the other 28 s the links were
three quarters full and the cores four fifths, so neither looked like the limit.

The keys here are the yardstick's, which pack worse than `prefixsort gen`'s. Every figure is one run, in turns on one cluster. The sort's time moved from
4 to 10 s between runs, so the tables give the time after the plan, which moved by about 3%.

## The roofline of the links

Plain TCP from each machine to its next neighbour got 95 Mbit/s (65 to 99). To all 31 others at once it got 84 (58 to 91), and resent a thousand segments in 7 s.

## Wrong guesses: the window, TCP and the calls

| Variant | Seconds after the plan | Wire / N | Messages a node |
|---|---|---|---|
| As it was | 28.6, 27.8 | 0.255, 0.250 | 18,000 |
| Twice the window | 27.9 | 0.256 | 17,800 |
| CUBIC for BBR; with twice the window | 28.3; 28.0 | 0.254; 0.256 | 18,000 |
| Packets of 256 KB | 27.8 | 0.240 | 9,700 |
| Those, with twice the window; with CUBIC too | 27.5; 27.2 | 0.249; 0.246 | 9,700 |
| Those, with four times the window and larger ranges | 27.9 | 0.244 | 9,200 |
| Those packets, and 11 ranges at once, not 6 | 27.0 | 0.253 | 12,600 |

Nothing moved the time. The report's lines for each node showed why. The slowest machines had no idle time, so they gave up the text model and sent 275 MB where the fastest
sent 221. Every range needs every origin, so their *links* then set the pace. The rule that was meant to relieve them made them the limit.

| The codec fixed, with packets of 256 KB | Seconds after the plan | Wire / N | Sent by a node, least to most | CPU s a node |
|---|---|---|---|---|
| Always the chain code | 30.2 | 0.294 | 293 to 295 MB | 14.1 |
| By idle time | 27.5 | 0.249 | | 17.3 |
| **Always the model** | **25.6** | **0.217** | 214 to 218 MB | 18.5 |

## Telling the two apart

Full cores do not show that the link has room. But with no cap the model does cost time, so a node must know which case it is in.

| Sign | Verdict |
|---|---|
| The interface's speed | It knows nothing of shapers or shared uplinks. Not built |
| The peak rate of replies | Cores limit the peak too. Not built |
| TCP's round-trip time | Delayed acknowledgements swell it where segments are large, as on loopback. Not built |
| **How fast one reply crosses**: its bytes, over its call's time less the time at the origin and the shortest round trip | The window keeps these means already |

| Where | KB a ms: tenth, median and ninetieth percentile |
|---|---|
| The real machines at 100 Mbit/s | 0.3, 0.6, 0.7 |
| 8 nodes in namespaces on a loaded machine, at 100 Mbit/s | 0.6, 0.9, 1.3 |
| The same at 400 Mbit/s, where the links are a third full | 4.7, 7.2, 10.9 |
| The same with no cap | 9.4, 20, 39 |

**Under 3 KB a ms, the links count as busy, and the model stays.** That replaces the rule that a node which uses under a third of a core has time to spare.
With it the job sent 0.219 N and not 0.250, and took 28.5 s after the plan with the old packets, 26.2 s with 128 KB and 26.3 s with 256 KB.
So the rule alone saves an eighth of the bytes, and larger packets save the time. They now reach 128 KB at 32 nodes, not 64.

## CDX lines

| 1 GB a node of `cdx` | Seconds after the plan | Messages a node |
|---|---|---|
| As it was | 25.5 | 17,300 |
| Packets of 256 KB, two runs | 26.9, 23.3 | 17,400, 12,100 |
| Packets that double within a slice, from 64 KB, two runs | 23.6, 23.4 | 15,400 |
| The same from 128 KB | 22.2 | 11,600 |

The second row's runs differ by far more than noise. Training had probably chosen short heads in the first, as its estimate for these keys is near the limit; that was not logged.
The median slice pays for long heads with 0.74 of its budget, and an eighth cannot pay. So among many origins, long heads are now chosen if half of their size under zstd can be paid.

Doubling packets also took URLs that were nearly in order across nodes from 34.0 to 32.7 s, and shuffled ones from 28.5 to 27.5 s. That is within the noise of what
larger packets give anyway, so it was not kept, and has no commit.

## What is left

The cores are now the limit on these machines. A median node spends 18 s in the process, 3.5 s in its tunnel and 2 s waiting for its host: 24 s of the job's 31.
Fast machines own a quarter more than the mean and fill their links; slow ones own a third of it, and are busy serving.

| Placement, 100 Mbit/s | Commit, s | Of that, before the plan | The busiest origin's link time |
|---|---|---|---|
| Shuffled | 31.5 | 5.3 | 17.6 |
| In order across nodes, but for 3% | 39.9 | 5.9 | 18.9 |
| Lopsided, 0.02 to 3 times the mean | 29.3 | 5.8 | 21.4 |

Ordered input is slow because a range has one large slice, whose packets come one at a time.

## Not built

- **Whole CDX lines, paid from what finished ranges have proved.** On paper three fifths of the ranges could go so, for about 6% of the time, and none at 1,000 nodes, where a
  node has under three waves of ranges. It would spend the surplus that pays for faults.
- **Planning before the slowest sort.** On 272 machines the median sort took 17 s and the slowest 31 s. But that machine was then busy serving until the end, while it owned a third of a share.
- **Connecting meanwhile.** The first 10 s of that exchange ran at a third of its speed, so at most 7 s of 119 could be won. The handshakes would have to be paid for before any plan exists.
- **Unpacked keys by default with no cap.** Links that have room are now known, but that would send 0.56 N, where the goal for any link is 0.38 N.
