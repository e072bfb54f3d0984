# Two machines with the same stale view confirm each other

Found by reading, as what [an earlier fix](unmounted-leader-commits-leftovers.md) left.

**How it showed.** Two machines of five lacked the mount and had an old file under the mount point, while the others' mounts hung. A `--shared` job committed 100 keys in place of 20,000.

**Cause.** Any second machine confirmed a listing, however many had not been heard.

**Fix.** The machines that have found the same files must also outnumber those that hang, have failed or are still sorting. Until then they take over no shares.

**What no rule can tell.** If the stale machines are most of those that are up, they look just like sound ones beside a machine whose mount hangs, and that job must commit.

**Test.** The case `two-stale-machines-confirm-each-other`.

**Cost.** A shared job waits while input hangs on half of the machines that are up.
