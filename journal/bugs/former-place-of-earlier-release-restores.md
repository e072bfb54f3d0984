# A place that the backups of 0.8.0 had left was restored as the latest

Found by a tester, a model, that tried [the fix for such places](former-place-restores-old-backup.md).

**How it showed.** Backups of 0.8.0 were copied to a new folder at the upgrade, and went on there. `restore` from the former folder exited 0, and served keys that were taken down since.

**Cause.** Copies of a place were linked by their series, and 0.8.0 stored none.

**Fix.** Those of a place's last 16 backups that have no series link its copies by their ids. A backup is recorded under each, and a listing asks for each.

**Left.** An old copy goes unnoticed if it has none of the 16 backups that came last before the upgrade. Release 0.8.0 kept no record that could tell.

**Test.** The case `former-place-of-earlier-release-restores`.

**Cost.** Up to 16 more small records for each place, and as many calls in a backup, listing or restore, until 16 later backups are kept. Not timed.
