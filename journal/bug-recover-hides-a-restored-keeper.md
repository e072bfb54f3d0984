# `recover` lost a commit beside a restored keeper

Found by a later tester, a model, on 0.6.0. **It is fixed if the keeper knows that it was restored. For a snapshot no fix exists.**

## How it showed

Of three machines one missed a commit, one was restored from a backup, and the third was given up. The old version was served. `recover` printed the same warning as when nothing can have been lost, although the restored keeper knew that it was a copy.

## The fix

At first the command only named that keeper, on the argument that the write is on no disk that is left. But it is still on the disk that is about to be given up, and the operator learnt of that too late.

Now `recover` refuses, and changes nothing, if a keeper is restored, damaged or empty and the sound ones do not meet every write quorum. `--accept-loss` goes on, since the machine may really be gone.
A new leader makes the same check, because the restored keeper may start after the command.

## What cannot be had

Take a run in which the power fails and B is destroyed, at a moment t. Take another in which C stops at t, A and B confirm a write, A returns to a snapshot of t, and B is destroyed. A and C have the same bytes in both, and the operator types the same command.
It must restore service in the first, so it does in the second, without the write. To confirm no write while C is down would prevent that, but three machines promise to serve with one down.

## Tests

The case `recover-after-restore`, and `tests/test_cluster_consent.py`. The check in the leader has a test only of its rule, in `quorum_test.cpp`. `recover-after-snapshot` is expected to fail.

## Cost

A script that runs `recover` after a restore needs `--accept-loss`. The command makes one more round of calls.
