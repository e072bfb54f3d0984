# A machine that goes back in time

## The problem

Four machines, three keepers. Back up m0 with `cp -a`, stop m2, commit a table, stop all, copy the backup over m0's files, and start all but
m1. Release 0.3.0 served an empty catalogue, and then wrote it over m1's. It recognised a restore by inode numbers, which `cp -a` over existing
files keeps, as does any disk snapshot. Three machines failed the same way. `tests/test_cluster_catalog.py` reproduces both.

## Quorums

With N keepers, W to confirm a write and R to elect, one old disk is harmless only if W + R - N is 2 or more.

| N | W, R | May be down | Verdict |
|---|---|---|---|
| 4 | 3, 3 | 1 | Chosen. Four machines had three keepers, for the chance of surviving two losses |
| 6 | 4, 4 | 2 | As before |
| 3 | 2, 3 | 0 at an election | The leader's death would stop the cluster |
| 3 | 3, 2 | 0 for writes | Reads always work, but no job commits while a machine is down |
| 5 | 4, 4 | 1 | Gives up the second failure that five machines survived |
| 3 or 5 | Majorities, and two more rules | 1 or 2 | Chosen |

The two rules are in [the last section](#why-it-is-safe): a keeper that has not restarted since a leader checked it is believed, and a
bare majority is written into the catalogue as required. The first alone was dropped in [catalog.md](catalog.md), because with one machine
destroyed a plain restart would stop the cluster for good. The second mends that.

**What three machines cannot have.** "Power fails everywhere and B is destroyed" and "C stops, A and B commit, A returns to a snapshot taken as C
stopped, B is down" leave A and C with the same bytes. Serving the first means answering the second wrongly. So both wait, and the operator, who knows which it is, says so
with `cluster recover`. This narrows the promise of a read after a blackout, for three machines only. Finer detection (change times, a counter
written every second) only shortens the span in which the snapshot must fall, and a script that copies and then stops a machine hits it.

**The price of the record.** If B is out, C then fails, and B returns without C, the cluster waits where 0.3.0 went on. It must: C could come back
later beside a rolled-back A, both believing that nothing was written without them. So that a leader with a failing link does not make itself
required, it writes the record only after the others have answered a call sent after the first failure.

Changing the rule in one write is wrong in both directions, since the write may reach one keeper only. Hence two writes, as in Raft's joint
consensus. The same steps replace a keeper. `quorum_test.cpp` runs the rules in a model: 3,000 seeds each for 3 to 6 keepers, with
restarts, partial writes, replacements and one keeper that keeps returning to any earlier state. It finds a lost write within 130 seeds
if the overlap is one, if a restarted keeper is believed, or if a rule changes in one write.

## Two of four

Release 0.3.0 outlived two losses among four machines if one was the machine with no keeper. Four fault cases relied on that, and stopped with four keepers. None of the options was
measured, since the argument decides.

| Option | Verdict |
|---|---|
| The leader drops a lost keeper by itself | The three that are left have both limits of three machines. A stale answer is then possible, and a blackout that reaches one machine a few seconds early can stop the cluster |
| Record that one is out, and let any two of the rest write | Two such pairs share one keeper, which may be the restored one |
| Let two serve reads only | It looks safe, but every leader writes. Not built |
| The operator runs `cluster recover` | Chosen |

Every majority includes one of any half. So if the other half is given up and this one is sound, it is put on record as required, until the others return or are replaced. The
first version of `recover` still wanted a majority, so the advice that the nodes gave could not work. They now give it only if it would. A keeper forgets that others were given up at its next write, since
they may return. The four cases run on six machines unaided, and on four with the command.

A command prints the advice after two seconds and goes on waiting. Failing at that point would break clients that now ride out a staggered restart.

## What `recover` gives up

One machine lags, one is restored, and the third, which has the last commit, is named in `--without`. The commit is then gone, and release 0.4.0 said only that the cluster serves. Nothing that is left can show
the loss, so the command lists each table's last commit.

The named disk may still return. By the code, its records were then overwritten, or won the next election if it had seen more elections than the others, which undid all commits since. Now the first leader
after `recover` skips 1,000 epochs, and its first write records the gap. A keeper whose last write lies in a gap links its records and data files into another folder before it is overwritten.
At first the leader could delete a dead job's files before that, and on a replaced keeper it always did. So each order to delete now names the gaps, and the node makes its links before it obeys.
Holding back all deletions until a keeper is verified would not do, since a replaced keeper never is.

The test of this failed twice on a loaded machine. Once, etcd served nothing after the disk returned ([below](#etcd)), so `recover` now takes that member off etcd's list. And once, `cluster status` showed a restarted keeper as caught up while the record that leaves it out still stood, so stopping the
next machine stopped the cluster. It now shows the keeper as behind until that record has gone.

## etcd

Release 0.3.0 took any exit of etcd for a stale disk. With an unknown flag it erased the member's folder at each try. Now a member rejoins only on
evidence, and renames its files.

The rollback harms etcd too: m0 and m2 overwrite entries that m1 has committed, and etcd does not notice. The first check compared m1's keys with the
others' at one revision. It caught one of three test runs. In the others m1 never opened its client port, because a member first announces itself through the
log that it cannot follow. So a member also rejoins if for 15 s it answers on its peer port, reaches a serving majority on both ports, and
writes nothing. A paused etcd does not answer, so it is left alone.

If m1 has seen more elections than the others, it wins the next one when it returns. They cannot follow it, nobody serves, and so no rule above applies: in three of six runs the cluster was still down after 60 s.
Now a member that others name as their leader at two audits in a row, while nobody serves, stops for four seconds. They elect another, and it becomes the stuck follower above. In six of six runs on a loaded
machine it stepped aside after 27 s, and rejoined 37 s later. If all three start at once in this state, none may open its client port, and then etcd must be emptied by hand; that was not tried.

etcd 3.6 renamed `--experimental-peer-skip-client-san-verification`, and 3.7 drops the old name, so the flag follows `etcd --version`. Neither Debian 12 and 13 nor
the conda-forge packages at hand had 3.6, so only the choice of flag is tested for those.

## Why it is safe

A keeper cannot tell that its disk was rolled back. So a new leader must hear, from every set of keepers that could have
confirmed a write, one that has forgotten nothing. Any of these ensures it:

1. **Two of every such set answer.** At most one of the two is old. With four keepers, any two sets of three share two. With six,
   any two sets of four do. So an even number needs nothing more, and covers a virtual machine restored with its memory too.
2. **One answers that has not restarted** since a leader found it up to date. It reports its last write from memory. Among three or five it must also have
   [kept in touch](bugs/snapshot-with-memory-undoes-a-write.md) with a majority.
3. **All answer.**

With three or five keepers, two majorities share only one, so the second rule carries a cluster through the loss of a machine.
The leader then writes into the catalogue that every write needs *all* the keepers that are left. From then on the first
rule holds for them, so they may restart. The record is taken out when an absent keeper has caught up.

Each change of who is needed takes two writes. The first names the old rule and the new, and must satisfy both. So a leader that
knows only the old rule always finds out about the new. Keepers are replaced in the same way, once the new one has been sent the catalogue.
