# Noticing a silent node at any size

[Listening](#listening-in-place-of-watching) is what runs now. The watchers below were release 0.4.0's.

The leader took at most 200 heartbeats a second, since each call costs it about 0.55 ms ([slow-origins](slow-origins.md)).
So a silent node was noticed after 13 s among 1,000 and 112 s among 10,000. A new leader waited as long for the nodes to report,
while its pins aged from the election. Above about 2,500 nodes they had all lapsed before it served a renewal.

## Pins

They now age only while the leader serves requests. Making them longer in large clusters would have kept a race between two
limits, and would not have covered a leader that stalls.

## Silence

Only the last of these was built. The others are on paper.

| Option | At 10,000 nodes |
|---|---|
| A heartbeat every second | 5.5 cores of the leader |
| A tree that gathers heartbeats | A silent inner node hides all below it, so it needs a second mechanism as well |
| Gossip | Its time grows with the cluster, and the leader alone decides in any case |
| **Two watchers a node, and the leader checks** | Under three calls a second from each node; none to the leader while all is well |

A node is lost only if a watcher has missed it for a second and it then ignores the leader's summons for 2.8 s, so one bad
link loses nobody. The leader itself stands in for watchers that are down. A node that fails together with both of its watchers
takes two rounds. A new leader summons every node, 500 a second. The keepers keep the pace of a small cluster, so they notice
a silent leader. Up to 200 nodes nothing has changed.

400 node processes on one machine with a load of about 120, one run:

| | |
|---|---|
| Three paused nodes were declared lost after | 3.9, 3.9 and 4.5 s; the old limit was 6.8 s |
| Sound nodes declared lost | none |
| `ls` answered, after the leader was paused | 5.5 s |
| Idle CPU | 0.2% of a core on a follower, 2.3% on the leader |

On 1,000 busy machines it lost sound nodes, so it now yields to late answers ([three-nights](three-nights.md)). Waits that allow for congestion, such as those for a dead link or a
straggler, still grow with the cluster.

## The idle leader

It went through every table 20 times a second. Now it does so when a node, a file, a record, a pin or a job has changed, and
every 10 s. With 2,000 tables it used 9.5% of a core, and now 1.3%, against a follower's 0.5%.

Those tables take it 10 MB. It now drops the metadata of an ended job's segments that only the job needed, so a mirrored range
takes 705 B in its lists in place of 1,233. [leader-memory](leader-memory.md) has the cap on its memory.

## Listening in place of watching

**The problem.** On 800 real machines, 0.4.0 declared 19 or more sound nodes lost. A slow node was pinged by its watchers and then summoned by the leader, so
each suspicion gave both of them more work. The simulation had not shown this, because its nodes answered in time or never.
It now has [late machines and a starved leader](what-leading-costs.md#the-model).

| Option | Verdict |
|---|---|
| Keep the watchers, with longer waits | 0.4.0 had done that once. The calls still go to the node that can least answer them |
| Heartbeats alone, with a fixed limit | A starved leader reads them late, and loses nodes in droves |
| **Heartbeats and any other frame, with a limit that grows with the leader's doubt** | Built, as `Liveness`. The idea is Lifeguard's (Dadgar, Phillips, Currey, 2018) |

The first two were not built or timed. The price of the third is that a silent node is noticed after 4 s among 16, 17 s among 800 and 187 s among 10,000, or up to 16 s later.
A killed process is noticed sooner if a call to it is open, since its connection breaks.

| Rule | What it is for |
|---|---|
| A node that has been 2 s late gets 6 s more, and that fades in 30 s | A machine that gets slower and slower |
| If two machines have been late, or many are late now, all get longer | One machine says nothing about the rest. Several suggest the leader or the network |
| Time in which the leader's thread stood still, or its network was behind, does not count | It could not have heard anyone |
| While all jobs read `--local` files, every node gets the longest wait | Nothing can replace such a node, so giving it up gains nothing |
| A loss is announced only to the tasks that need the node | It had cost about seven calls for each node of the cluster |

**A wrong guess.** The leader first judged its network by the gaps between its own heartbeats. That passed with 800 simulated nodes and failed with 10,000: with 15% of a core, the
handshakes of an election queue for 400 s, and a long but steady queue delivers heartbeats at their usual pace. The leader lost 2,345 sound nodes. Its heartbeats to itself now say when they were sent, and it
loses none. The first form of that fix dated them back, and a leader that was far behind then stepped down, as if nobody reached it.

A leader that hears nobody, itself included, for twice the silence limit still steps down. In the simulation that happens among 800 nodes if a handshake takes it 200 ms.

On 272 real one-core machines, a first, a rewritten and two appended nights lost no node (139d0f8, before that fix).

## A live node in `crashed`

Fault seeds 420 and 777 of 0.4.0 reset connections at random. A node whose connection had just been reset was down at the verdict, and was named as crashed.
Now the report waits until such a node either returns or has been silent for the whole limit. The commit does not wait. Both seeds passed in one run each, but a seed does not fix the timing of its
faults. So `DownAtTheVerdict` in `tests/simulation/recovery_test.cpp` forces the moment, for a node that is reset, one that stays away and one that restarts.

## The rule in short

The leader finds failures only by listening. Any request or reply proves that a node lives, and heartbeats thin out to 80 a second in all. A node that it has not heard for 4 s, or 17 s among 800, is *lost*. So is one that its calls cannot reach for that long, even through other nodes, and one whose work fails while only its replies arrive.
The leader doubts itself first. Time in which its own thread or network was behind does not count, and if it or many nodes have lately run late, it waits up to 16 s longer.
