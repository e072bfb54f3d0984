# A repeated restore named the wrong backup

A tester, a model, found it.

**How it showed.** The repeat said "restoring backup 2" and exited 0, while the table held backup 1.

**Cause.** The client announced the newest backup before it found the earlier job, whose record did not say which it had taken.

**Fix.** The job's record names its backup, and a repeat prints that.

**Test.** The case `repeated-restore-names-wrong-backup`.

**Cost.** One field in a job's record.
