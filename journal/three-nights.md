# Three nights on 272, 400 and 1,000 machines

The goal was 3 TB on 1,000 machines: a first night in 100 s and mirrored by 170 s, an appended night in 30 s and a rewritten one in 70 s.
**It was missed. The run on 1,000 machines did not commit**, where 0.3.0 had taken 192 s ([three-terabytes](three-terabytes.md)).
Two causes were found and fixed, but the fix has run on only 400.

Every machine had one core, 4 GiB and 100 Mbit/s, and 3 GB of URLs from the second generator, uncached. Nodes had 2 GiB, TLS and default settings.
No machine was left out. All figures are single runs, and 0.3.0 did not run beside them.

| Machines | First night: commit, mirrored | Appended | Rewritten | In all / N, by night |
|---|---|---|---|---|
| 48, several runs | 105 to 111 s, 177 to 181 s | 19 s | 76 s, with two cores hogged on purpose | rewritten 0.028 |
| 272, before the fix | 119 s, 196 s | 28 s | 130 s | 0.407, 0.0104, 0.030 |
| 1,000, at 7084f77 | Not in 12 minutes | | | |
| 400, at 27041ba | 162 s, 239 s | 39 s | 262 s | 0.406, 0.0104, 0.031 |

A first night's bytes need 52 s on these links, and a rewritten night's 8 s.

## The rehearsals

On 272 machines the plan came after 32 s, since the slowest sort took 31 s and the median 17 s. The slowest origins set the pace of the rewritten night, and the others
were half idle. We were profiling two nodes then, which slowed it further. After four machines were destroyed, 7,517 of 7,546 parts were read back in order.
We failed to collect the results for the other 29, and did not add up the digests.

On 48 machines we then tried these:

| Change | Result |
|---|---|
| A strained holder leaves its updates to its partner | 6 to 9% slower in both pairs of runs; reverted |
| Read 24 MB ahead while sorting | Slowest sort 22.4 and 24.2 s, against 24.3 and 27.8; within the noise, so not kept |
| That, with chunks of 256 MB | 20.4 and 23.4 s; not kept, on two runs |
| No reading ahead | 24.8 s |

Half of a sort's time there is the kernel's, for fresh pages. The runs also showed that the leader's memory budget asked for smaller ranges,
which split 1,920 ranges into 5,269 and made a night cost 0.066 N. That is fixed.

## 1,000 machines

The plan came after about 60 s. For 35 s more, nodes sent 30 Mbit/s while they connected. Then the job stopped making progress.

1. The leader was on a machine whose host gave it little time. It declared about twelve sound nodes a minute lost, 142 in ten minutes, since
   their answers to its summons took over 2.8 s ([noticing-silence](noticing-silence.md)).
2. Each loss stopped every open range, so that the node's input could be sorted elsewhere. But only that node had its input, so this gained nothing.
   A range needed longer than the time between two losses.

Handing the leadership over did not help within two minutes. The simulation at 10,000 nodes had not shown this, since its nodes answer in time or not at all.

| Fix | Its price |
|---|---|
| Open ranges wait for a node whose input nobody else has | They hold their memory. The first version thereby blocked jobs on other tables, which a test caught. Now they are stopped if another job runs |
| After two late answers, only the long silence limit counts, for ten times that limit | A silent node is then noticed after 13 s among 1,000, not 5 s |

A second try never formed a cluster: six machines were gone and twenty lacked some links. We do not know why. Our own probing may have played a part.

## 400 machines

Ten racks of 40. One node started 11 s after the first night was submitted, so the report names it under `crashed`. Of the 162 s, 22 passed before the leader took
the job, on a cluster that had just started.

The rewritten night took longer than the first. When we looked, `job status` said that it was waiting for keys from one node, and was limited by cores. That node
was the leader. It spent 17.5 s of CPU on coordination, against 2.7 s on the first night, and the median node used 56 s of CPU in the 262 s. Every range needs
every origin, so one slow origin sets the pace.

Then the leader's rack was destroyed, with a keeper and an etcd member. About a minute later the other 360 machines, their caps lifted, began to read the last version's
8,067 parts, and took under two minutes. No read failed. A separate program counted 12,503,563,642 keys, in order within and between parts. Count, bytes and digest
equalled the input's, and the sum of distinguishing prefixes equalled the report's.

## What to try next

1. Run on 1,000 machines again. Until then, nobody should count on that size.
2. Choose the leader by its spare CPU, or keep it from owning and holding ranges.
3. Let a slow origin of a rewritten night send its keys whole, if that costs it less CPU than being asked about them.
4. Plan before the slowest sort has ended, and connect meanwhile.
