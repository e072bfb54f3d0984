# `recover` lost a commit beside a restored keeper

Found by a later tester, a model, on 0.6.0. **It is fixed for a backup, and for a snapshot of the data disk. For a snapshot of the whole machine no fix exists.**

## How it showed

Of three machines one missed a commit, one was restored from a backup, and the third was given up. The old version was served. `recover` printed the same warning as when nothing can have been lost, although the restored keeper knew that it was a copy.

## The fix

At first the command only named that keeper, on the argument that the write is on no disk that is left. But it is still on the disk that is about to be given up, and the operator learnt of that too late.

Now `recover` refuses, and changes nothing, if a keeper is restored, damaged or empty and the sound ones do not meet every write quorum. `--accept-loss` goes on, since the machine may really be gone.
A new leader makes the same check, because the restored keeper may start after the command.

## What cannot be had

Take a run in which the power fails and B is destroyed, at a moment t. Take another in which C stops at t, A and B confirm a write, A returns to a snapshot of t, and B is destroyed. A and C have the same bytes in both, and the operator types the same command.
It must restore service in the first, so it does in the second, without the write. To confirm no write while C is down would prevent that, but three machines promise to serve with one down.

**A second model checked this.** It holds if all of A returns to t, and holds for any note or clock, since C stopped at t too. But it was also taken to cover a snapshot of the data disk, and there A's bytes need not be the same: its host has another disk.

So a keeper now notes the sequence number of each write beside its cluster file, after the write is synced. One that starts with less counts as restored when machines are given up, and for nothing else. The note is not synced, so a power cut can take its last half minute.

## Tests

The case `recover-after-restore`, and `tests/test_cluster_consent.py`. The check in the leader has a test only of its rule, in `quorum_test.cpp`. `recover-after-snapshot` failed without the note, and `recover-after-machine-snapshot` is expected to fail.

## Cost

A script that runs `recover` after a restore needs `--accept-loss`. The command makes one more round of calls. Each write also goes, unsynced, to a small file on the host's own disk.
