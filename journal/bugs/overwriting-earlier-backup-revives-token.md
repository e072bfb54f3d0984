# A backup of 0.8.0 that was copied over the data folders revived a token

Found by a tester, a model, that tried [the fix for restores in place](restore-in-place-revives-revoked-token.md).

**How it showed.** The hosts' cluster folders were read-only. A backup of 0.8.0 was restored by `cp -a` or `rsync -a --inplace --delete`, and a token that was revoked since was valid again.

**Cause.** Those keep each file's identity. That backup has no `agreed/identity`, so the current one stayed and matched, or was deleted, and the keeper's log then passed for the original.

**Fix.** The identity also covers the bundle's bytes. Where none is noted, a bundle that was last changed before its file was made is a copy.

**Left.** A restore that overwrites in place, deletes other files and keeps no times leaves just what 0.8.0 leaves at an upgrade. So does any such restore on a file system without birth times.

**Test.** The case `overwriting-earlier-backup-revives-token`, and its variant `deletes`.

**Cost.** One more read of the bundle at each change.
