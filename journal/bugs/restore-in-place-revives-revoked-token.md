# A restore in place revived a revoked token

Found by a tester, a model.

**How it showed.** The hosts' cluster folders were read-only. All data folders were restored as `rsync -aH --delete` does it, and a token that was revoked after the backup was valid again, with no warning.

**Cause.** A node told a copy by the identity of its folder `agreed`, which such a restore keeps.

**Fix.** It notes the identity of the file `agreed/bundle`, which each change replaces.

**Test.** The case `restore-in-place-revives-revoked-token`.

**Cost.** A node that dies between the two writes takes its folder for a copy. The others bring its tokens back, or else `cluster sync` does.
