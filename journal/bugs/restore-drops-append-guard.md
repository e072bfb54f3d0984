# A restore dropped the guard on appended lines

A tester, a model, found it.

**How it showed.** After an append, a backup, `rm` and a restore, a plain `submit` replaced the appended line with exit 0.

**Cause.** A backup did not record that it had appended lines.

**Fix.** It now stores its version's row of appends, and a random number for its place. The restored version carries both on through merges and appends, and `submit`, `rollback` and `restore` heed them. They allow a backup that has those appends, or a later one from the same place. The first alone would stop a second site on each night on which the first site discards its appends. Backups of release 0.8.0 have no such record, and restore as before.

**Test.** The case `restore-drops-append-guard`, and `test_restored_appends_are_guarded_but_a_second_site_follows`.

**Cost.** Two fields in a backup and one in a version. Restoring an earlier backup over such lines needs `--discard-appended`.
