# One unreadable list stopped all backups

A tester, a model, found it.

**How it showed.** The last backup's list of spans gave I/O errors, and every later backup failed, even from scratch.

**Cause.** Only for pieces did a read error count as damage.

**Fix.** It now does for lists, models and drafts too, once two machines agree.

**Test.** The case `bad-sector-stops-all-backups`.

**Cost.** None.
