# A place inside another stopped that one's backups

A tester, a model, found it.

**How it showed.** A token for one table backed it up to `urls/index-2027`. Backups and restores of `urls` then failed.

**Cause.** A folder with the name of an index counted as the newest one.

**Fix.** Folders no longer count. One named for the next index would still be in its way, so a backup or an export is refused, before it makes any folder, if it would take a name that an outer place uses. Other nested places do no harm, and still work.

**Test.** The case `nested-place-breaks-other-tables-backups`.

**Cost.** None.
