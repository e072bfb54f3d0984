# Nodes run only what the keepers agreed on

## The problem

In 0.7.0, commands changed the cluster file and secrets (the *bundle*) by Paxos among the keepers. But each node also ran whatever file was on its disk, and passed on any with a higher `revision`.
So an editor was a second way to change the cluster, with no checks. And each node took the tokens on its disk for valid. Cases on the real program showed:

| Case | What happened |
|---|---|
| `raised-edit-doubles-host` | A copied edit put both copies of ranges on one host |
| `down-host-undoes-raised-edit`, `host-back-before-sync-*` | A returning host outranked a raised file, and brought back old nodes and an ended token |
| `memory-lowered-while-stopped` | Nothing checked the edit, and the leader passed its memory |
| `ended-token-on-returning-host`, `ended-token-after-pause` | A drained host missed `rotate --finish`, and accepted the ended token |

Each earlier fix had added a rule for one way of raising, copying or returning.

## Rule 1: a file is a cache or a proposal

A node runs the bundle that it last took, from memory (`AgreedConfig`), and stores it in its data folder. It takes another in two cases: a command made it later, or a node with a lease runs it.
A number that an editor wrote is never compared. That removed the confirming of raised files, the refusal of changes by hosts with an unsent edit, and the state of a node that is "behind" its own disk.

These options were weighed by argument, not built:

| Option | Verdict |
|---|---|
| Keep the bundle in the catalogue | Mending the catalogue takes changes to the bundle, and reaching it takes the secrets |
| Remember it only in the host's folder | Copying a folder over it erases the memory, and a read-only one cannot hold it |
| Remember it only in the data folder | A restored backup would bring back old secrets, and a dead data disk could not learn of its own drain. So both have it, and the later one counts |
| A node proposes the edit that it finds | The edit would take effect at a moment that nobody chose, between two nights' jobs. Only `sync` proposes |
| A node refuses to start on an edit that moves it | A stopped cluster could never agree on its move. So it waits at the new address, and answers only `sync` |

A host's folder wins over the data folder only with proof: a later bundle, or [another cluster's identity](#three-gaps-that-were-closed-later). That keeps restoring onto new hosts as it was.

A data folder of an earlier release has no bundle. Its node takes a raised file once, since 0.6.0's commands leave nothing else, and stores it with one rename before it writes anything else.
No command made that bundle, so it spreads only if most keepers run it, and it is checked for doubled hosts as a new cluster's is.

## Rule 2: tokens need a lease

A node accepts tokens for 20 s (34 s among 800) from the moment at which it asked most keepers and none had a later bundle. The boot clock counts, so a pause uses the lease up.
`rotate --finish` hears from every node that is not drained, and waits for a leader and then a whole lease if a drained one is silent. A request costs a look at the clock and at a list in memory; before, it cost three to six `stat` calls.

| Option | Verdict |
|---|---|
| Ask at each request | A round trip for each look-up |
| Ask only at the start | Misses a pause or a cut |
| Every node asks all keepers | By arithmetic, about 100 calls a second at each keeper among 800 nodes. So others ask one keeper, and get what is left of its lease |
| Only the leader gives leases | A node could not fetch secrets while there is no leader, which may be why there is none |
| Only most keepers give leases | After `recover`, or with added keepers not yet started, a cluster serves without them. So a leader whose term holds counts too |
| Refuse calls at once without a lease | Each start and short cut would fail work. Calls wait instead, as for a paused node |

Calls from nodes wait too, since whoever has a token can claim to be a node. Without a lease, a node exchanges bundles only with a caller that proves its latest token, and so can learn nothing.
That alone would deadlock two keepers of three, of which one missed a rotation. So the other sends it the bundle under the old token, to its agreed address.

## `recover`

It used to need `--accept-loss` only if a keeper knew its own disk to be old. It now needs it unless the keepers that answer pass the test that a new leader applies. That is most uses, since the
cluster waits only when it is unsure. `recover-after-machine-snapshot` lost a confirmed takedown with exit 0, and now fails until the operator accepts that.

## A second model's attempts to break it

| Tried | Seen |
|---|---|
| A drained host is cut off just before `--finish` | That returned in 3 s, and the ended token deleted a table: nothing noted the silent node. With the wait of 20 s it still did, since the node led, and renewed its own lease until it stepped down. Both fixed (`ended-token-on-cut-off-host`) |
| A folder from before a rotation is put back on a host that missed the rotation, or has had a new disk since | The node took the ended token for a new cluster's, and shut itself out. Fixed, but for rotations by earlier releases (`old-folder-after-*`). Asking the remembered keepers would not do: a backup on new hosts would join the old cluster |
| A node's `dir` is changed while its host's folder is read-only | It serves, but makes the old folder again for its bundle. The manual now says so |
| All data folders and node ports of a stopped cluster are moved | Works |
| Six hosts: a read after a start, and with the leader paused; one node's restart in that pause | 0.9, 4.6 and 0.7 s, against 1.0, 4.0 and 0.1 s on 0.7.0; one run each |
| Eight hosts run a job on links of 1 Mbit/s | None of 768 requests in 45 s was refused for want of a lease; the slowest took 1.8 s |

It also judged the changed tests. `--accept-loss` is rightly added: after a blackout of three machines, the two disks that are left look as in `recover-after-machine-snapshot`, and the tests still demand all data.
That case and `recover-after-snapshot` held after any failure, so they now demand a refusal that names the option. `memory-lowered-while-stopped` and `raised-revision-without-record` rested on nodes running an unagreed file, and are as strict as the rule allows.
In `leader-restart-accepts-crlf-list` only the wait changed: the kill still comes after all of that night's ranges, while the job runs.

## Three gaps that were closed later

**Any unknown token passed for a new cluster's** (`old-folder-after-upgrade`), since earlier releases listed no ended ones. `cluster init` now draws an *identity*, with which all of the cluster's tokens start.
A file of its own could be left behind or left over when folders are copied, and a field of the cluster file can be edited. A token cannot be parted from its own start.
Clusters of earlier releases have none. There a token that the node has had, or the same nodes' addresses, mark an old copy. With neither, the node refuses to start, and says what to do.
The authorities' chain of signatures would have proved descent too, but for only three rotations.

**Local nodes ran any edit** (`local-memory-lowered-while-stopped`). They now run their folder's record, and `cluster up` makes the next one with the checks of `sync`. Only a leader can check lower memory,
so `up` starts with the old size, asks, and restarts the nodes. Paxos among local nodes would have removed the special case, but a stopped cluster must be able to change its ports.
The case demanded that 16 MB of takedowns fit 64 MiB, which no check can bring about. Like its twin for real hosts, it now takes a refusal that names the cause.

**A keeper ran a bundle as soon as it had accepted it.** In `lone-keeper-runs-unagreed-change`, `sync` said that the cluster had not been changed, while one keeper of four ran the change. A keeper now stores what it accepts
beside its claim, and runs it in a further round. The next command first finishes any accepted bundle that it finds, since a node that is away may run it (`accepted-change-is-forgotten`).
The first version kept an accepted bundle for as long as it outranked the running one. `second-upgrade-revives-old-token` caught that: release 0.6.0 confirms nothing, so an old accepted bundle outranked its rotation. It now needs the higher revision.

## Moving keepers

A change of keepers needed most of the old ones only. A rack edit can move four of six, and even one of three or five leaves two majorities that share no node.
In `old-keepers-outvote-new` such a command is cut short, each side confirms a new token, and one was lost.

| Option | Verdict |
|---|---|
| Move one keeper at a time | Not enough for an odd number, where it takes an addition and a removal. An interrupted command would leave keepers that nobody chose |
| Only finishing an accepted bundle needs the new keepers too | Old keepers that have only accepted it would go on renewing each other's leases on ended tokens |
| **The bundle names the former keepers, and the next revision needs most of both** | Raft's joint consensus. The command makes that revision at once, and only where majorities can miss each other |

## Which keepers are enough

Release 0.8.0 confirmed a change with a plain majority of the file's keepers, or with any keeper if a leader could be found. A healed cut, a rebuilt host and added hosts each brought back a revoked token.
Now those that answer must be all of the keepers, or enough to elect a leader of the catalogue (`src/cluster/config_quorum.h`). That rule allows for one old or empty disk, does not count a host that was never filled, and knows who is left after `recover`.
Fewer than most of the file's keepers also need a leader, as before. `recover` applies the same rule with the named nodes given up.

These options were weighed by argument, not built:

| Option | Verdict |
|---|---|
| Majorities that share two keepers | Three machines could revoke nothing with one down |
| A keeper counts once it has had a lease | A rebuilt keeper and a stale one give each other one |
| A node refuses a bundle that does not descend from its own | It leaves two camps that only an operator can join, and a node can be further behind than the list of ancestors goes. It was [built later](bugs/abandoned-secrets-undo-revocation.md), beside the quorum |

A plain majority still does for a cluster that has no catalogue yet, and for nodes that wait at new addresses, since those do not serve it.

## The simulation

`src/cluster/config_simulation_test.cpp` runs the real commands against the real nodes' side, for three to six hosts in one process. A seed picks cuts, restarts, empty and old disks, lost calls and answers, commands that die in any round,
rivals that run between two rounds, and `recover`. Those alone did not catch a plain majority in place of the quorum, in 24 seeds. So each run then has two majorities that share only a host which forgets in between, and ends with a rollback of all, after which one host returns from the abandoned history. No confirmed change may be missing from a later one, or after all have healed.

A model of the protocol would have been quicker and exactly repeatable, but would have been a second copy of `edit.cpp`. Here threads decide the order of calls within a round. What keepers say of the catalogue is modelled, and keepers are not moved, which only cases cover.

## What is left

An `add` without a quorum is run by the nodes that answer, and gives way to any agreed change.
A backup that is restored under too little `--memory` only draws a warning from `cluster status`. To refuse service would also refuse the `rm` that mends it.
