# Two nodes without the mount fail every export

Found by a later tester, a model, as what [this fix](bug-export-lands-on-one-nodes-disk.md) leaves. **It is open.**

**How it showed.** Three of five machines saw the folder. All 12 exports failed with "cannot create".

**Likely cause.** A second machine's error is final, and `begin_draft` does not go on to a third.

**Test.** The case `two-unmounted-nodes-fail-export`, which is expected to fail.
