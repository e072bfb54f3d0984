# Changing a cluster while it runs

## Racks

Keepers and etcd members were the first six and three hosts, and people list hosts rack by rack. Now they are dealt over the racks. With none given they are
evenly spaced, so that a run of up to a third of the list holds at most two keepers and one member. Picking the farthest host each time was
dropped for that case: it leaves gaps of an eighth of the list, against a sixth.

Racks of 3, 2 and 1 machines get five keepers, since six would put half in one rack. Racks of 2, 1 and 1 cannot have both: three keepers survive a rack but
wait after a blackout ([going-back-in-time.md](going-back-in-time.md)), and four do the reverse. They get four, as the blackout is a promise, and a warning.

At first a cluster that grew kept its number of keepers. The fault case `add_and_drain` then failed: four machines had gained a fourth keeper, so the
drained machine and one more were half of them. A cluster that grows now gets what a new one would.

## Replacing a keeper or an etcd member

| Option | Verdict |
|---|---|
| The cluster file alone names the keepers | Hosts get the file at different times, so two leaders could use quorums that do not meet |
| The catalogue names them, and the leader moves it towards the file | Chosen. It is the two-write change that three machines need anyway |
| The command calls etcd's member API | If it is interrupted, etcd is left with two members and nobody to finish |
| The new member removes the old as it joins | Chosen. It is the path of any empty member. A key in etcd stops an old file from undoing it |

From the moment that the file is sent until the new member serves, etcd has two useful members. A blackout then, with one of them destroyed, left six of seven machines without a leader.

| Option | Verdict |
|---|---|
| Join as a learner, and remove the old member last | The old member would have to start from a file that no longer lists it. It does not help if that one is dead, which is the usual reason to replace it |
| Found a new etcd with two members of three, unaided | Not built. Members cannot tell a destroyed machine from a slow one |
| `recover` and `replace` move the lost members without a leader | Chosen. Two empty members already make the third start over, and the keepers fill the new etcd. It also mends the plain loss of two members |

etcd keeps its `NOSPACE` alarm until it is told otherwise. Each member now compacts and defragments when it sees the alarm, and clears it four seconds later, when the others have had their turn.

## Retiring a node

`--local` jobs waited for a drained node for ever. But a drained node may still hold input, and leaving it out whenever it is down would let a pause shorten a table, which the fault case `drained_and_paused`
forbids. So the operator says it: `drain --retire`, or a drain of a node that is down. Which nodes a job reads then never depends on which of them are up.

## Passing the file and secrets on

| Option | Verdict |
|---|---|
| In etcd, or in the catalogue | A node needs the file and secrets to reach either, and a drain would need a leader |
| Commands send them to every node, and nodes compare revisions with the leader every 25 heartbeats | Chosen |

Two commands at the same moment on different hosts make two files of one revision. Nodes keep the first, and the second command says so. [agreed-configuration.md](agreed-configuration.md) has what replaced this.

## Rotation

A new certificate from the same authority revokes nothing, and etcd reads its authorities only when it starts. Trusting a second authority first would take two rounds of
restarts, and break every `curl --cacert` at the switch. So the old authority signs the new, and the hosts show that chain: nobody has to restart or
learn anything before the switch. One round of restarts, at `--finish`, drops the old one.

With no lasting authority key at all, each added host would change `ca.pem` for every client. So the key stays, beside the folder that is copied.

## Handing over

The lease was never given up, since nodes had no handler for SIGTERM. Giving it up is not enough: a new leader waits three heartbeats, 1.2 s, for a machine that it does not know to be gone.
So the old leader tells all nodes that it is leaving, and then who has won. If its etcd member leads etcd, that hands over first.

Seconds from SIGTERM until `ls` answers, on a local cluster, three runs each, on 32 cores with a load of about 60:

| Nodes | 0.3.0 | Now |
|---|---|---|
| 64 | 4.6 to 5.2 | 0.27 to 0.30 |
| 256 | 4.9 to 5.3 | 0.31 to 0.34 |

With etcd under the nodes, as on real hosts, ten runs on 3 and 9 machines took 0.23 to 0.28 s, and once 0.61 s. The steps were not timed one by one.
