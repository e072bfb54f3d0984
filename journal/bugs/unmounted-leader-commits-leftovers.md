# A leader without the mount commits what lies under the mount point

Found by a tester, a model, that tried the fixes. It came with the fix for hung and broken mounts, and was never released.

**How it showed.** The leader's machine lacked the mount and had an old file under the mount point, while the others' mounts hung. A `--shared` job committed 100 keys in place of 20,000.
It did so too when one sound node reported other files, and the third hung or was paused.

**Cause.** One machine lists the input, and only the other machines' sorts check that listing. Shares that they failed or hung on went to whoever was left, even if that was the lister alone.

**Fix.** Sources are taken up only once a sort on a second machine has matched the listing. Until then the lister's machine gets just its part of the first round, and none if no other machine can sort,
so that work is left for a second machine. The job waits, names the cause, and fails at `--patience`. The rule needs only the stored listing and the nodes' sources, so a new leader applies it too.

**Test.** The case `unmounted-leader-commits-leftovers`, which committed 100 keys without the fix. It has the variants `one_hangs` and `one_pauses`.

**Cost.** A shared job waits while only one machine can read its input. The lister takes over no share until another machine's sort has ended. No format or message changed.

**Later fixes** deal with [two machines that have the same wrong view](two-stale-machines-confirm-each-other.md), and with
[the stale mount](stale-leader-mount-fails-shared-job.md).
