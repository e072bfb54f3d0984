# One late refusal by one disk ended the waits for a mirror

Found by a tester, a model. It came with [the fix for busy machines](busy-machines-wait-for-room.md), and is in no release.

**How it showed.** A disk filled under a copy that had run for 50 s. A merge and `job wait --mirrored` failed at once, although three other disks had room (2 of 2).

**Cause.** The stretch of refusals began when the first refused copy did, so that copy alone could cover a waiter's patience.

**Fix.** At most 12 s of a refused copy's time count, so a wait ends only after three refusals or more, unless the disks rest between them.
At first only the first refusal was capped, and a tester showed the same with a second: the case `early-and-late-refusal-fail-merge`.

**Cost.** None in format or protocol. Where refusals take over 12 s, a hopeless wait ends that much later.

**Tests.** The cases `one-late-refusal-fails-merge` and `one-late-refusal-fails-drain` (a tester saw `cluster drain` fail in the same way, 2 of 2), and `OneLateRefusalEndsNoWait` in `replica_repairer_test.cpp`.

## The merge also stalled

In 5 runs of 12, a task of the merge failed on the full disk, and the merge then waited: "the bound on sorting bytes cannot pay for work that must be done again".

**Cause.** The merge moves the table's one large range, which costs 18 MB of a bound of 39 MB. If the owner's disk refused it, the next attempt was prepaid, and asked for half as much again each time that it ran out. The leader granted all or nothing.
So with 32.6 MB sent, the owner asked for some 7 MB, which the bound lacked, while it needed 3.5 MB, which the bound had.

An earlier guess, that the job had proven too little of D, was wrong: the base's report proves nearly all of it.

**Fix.** If no other attempt can earn the rest, the leader grants half of what is left, as long as that is a 32nd of the request. Updates keep their own way out, which is to go by heads.

**Test.** The case `repeated-range-is-refused-its-last-bytes`, which showed it in each run.

**Cost.** The answer to a request for funds now names the bytes granted.
