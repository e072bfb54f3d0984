# Carried takedowns barred all restores

A tester, a model, found it.

**How it showed.** A rebuilt cluster had an amended list of 60% of the limit. After its backup, no backup in the place could be restored to a new table. No release had this bug.

**Cause.** Since [older-backup-loses-its-takedowns](older-backup-loses-its-takedowns.md), the backup has both editions. A restore left out only what the table's own takedowns list.

**Fix.** If they do not fit, it also leaves out what earlier ones of the backup list. Lists of different keys that pass the limit together still need a larger `--memory`, and the refusal says so: dropping one would show its keys.

**Test.** The case `backup-of-rebuilt-cluster-bars-restores`.

**Cost.** None.
