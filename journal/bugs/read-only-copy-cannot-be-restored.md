# A read-only copy of the backups could not be restored

Found by a tester, a model. It came with the check of a root's identity in `restore`, and is in no release.

**How it showed.** The backup server was lost, and a copy of its places was mounted read-only at its path. `restore` refused the sound, newest backup, and the `output-root set` that it advised could not write there.

**Cause.** The copy lacked the root's hidden file, and so looked like an old mount.

**Fix.** The catalogue records each place's last backup. A place whose newest is that very one is not old, whatever its root looks like. A copy that is older is still refused at that path, and can be restored from any other with `--backup N`.

**Test.** The case `read-only-copy-cannot-be-restored`.

**Cost.** None.
