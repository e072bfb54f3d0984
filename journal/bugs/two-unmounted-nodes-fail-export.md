# Two nodes without the mount fail every export

Found by a later tester, a model, as what [this fix](export-lands-on-one-nodes-disk.md) leaves.

**How it showed.** Three of five machines saw the folder. All 12 exports failed with "cannot create".

**Cause.** A second machine's error is final, and `begin_draft` does not go on to a third.

**Fix.** A disk's error only takes its machine out of the export. It is final once eight machines, or all, have failed. Any other error is final on the second machine, as before.

**Test.** The case `two-unmounted-nodes-fail-export`.

**Cost.** A shared folder that is full or read-only is tried from up to eight machines.
