# One machine's later snapshot undoes a rollback of all

Found by a tester, a model, that tried the fixes. **It is fixed.**

**How it showed.** All machines were rolled back. After a power cut, one with an etcd member came back from a later snapshot, and every commit since the rollback was undone, with nothing in `later-records/`.

**Cause.** `judge` in `catalog/descent.cpp` took etcd for an independent witness, but read one member, which lay on the same snapshot. And an etcd that was ahead of all keepers was not compared with them at all.

**Fix.** etcd settles a fork only together with two keepers. With one or none it may be a single machine, so the keepers are counted:

| That side is | Verdict |
|---|---|
| Higher, and outnumbered | It is discounted, etcd's records too, and kept in `later-records/` |
| Higher by a gap that could not have been written without the others, and outnumbered | The cluster waits, and names both sides |
| Lower, and outnumbered | It waits, since a lower side would be overwritten and not kept. That ends when etcd's audit expels the member |
| As large as the other | It waits for the keepers that are down |

Since numbers can now overrule etcd, they are counted more strictly. The lower side has only keepers of one history, and writes that were never confirmed make no fork.

**Rejected.** Asking most members. One that has seen more elections leads the others, and by Raft's rules may send them its whole state.

**What cannot be had.** Say `cluster recover` left A as the only keeper, and A's snapshot is of that time. After a rollback of all to before it, B and C write, and A returns to the snapshot. The disks are then as if B and C had
written while A was down, had been given up, and had come back. That must not replace A's records, so A wins in both runs. B and C keep theirs in `later-records/`.

**Tests.** The case `later-machine-snapshot-undoes-rollback`, and `Descent.OneMachineWithItsEtcdMemberDoesNotOutweighTheRest`. The case showed the bug in nine runs of ten before the fix, and in none of nine after it.

**Cost.** If three data disks of four return from an abandoned history at once, beside a live etcd, the cluster now waits where it went on, unless they are of a clone. That looks the same as one machine that returns whole.
One line of `Descent.AnAbandonedHistoryLosesWithOrWithoutGaps` asked for the old verdict, and now has two keepers on each side.
