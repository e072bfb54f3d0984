# On full disks, one takedown leaves no leader

Found by a later tester, a model, on 0.6.0.

## How it showed

After a takedown of several megabytes on full disks, neither `rm` nor reads worked until space was freed by hand.

## Cause

The record was larger than the 4 MiB that keepers and etcd held in reserve. On a shared disk etcd died, which [its larger reserve](full-disks-stop-etcd.md) had mended. With etcd on another disk, the write landed there and fitted on no keeper, and every new leader had to get it to a quorum first.

## The fix

Each keeper's answer says how much room it has: the free space, and up to 2 MiB of its reserve. A takedown is refused before anything is written, unless a quorum has room for four times its size. So many small ones cannot use up what `rm` needs either.

The first fix went by the keepers' last answers, which are a second old or more. On a loaded machine, `takedown-fits-on-no-keeper` showed the bug again. The leader now asks them afresh for each takedown.

**What is left.** A disk that fills between that answer and the write is missed, since the room is not set aside. But a large takedown is written in pieces of 128 KiB, each after its own answer, so that costs the reserve of 4 MiB one piece. Jobs are now [checked too](failing-jobs-use-up-the-reserve.md).

## Tests

The cases `takedown-on-full-disks-stops-cluster`, `takedown-fits-on-no-keeper`, `takedown-as-disks-fill` and `disks-fill-under-takedown`.

## Cost

A few bytes in each answer of a keeper, and one more call to each keeper for a takedown. On full disks, a takedown of over about 500 KB waits for an `rm`.
