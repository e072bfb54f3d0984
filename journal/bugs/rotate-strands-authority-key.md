# A rotation left the kept authority's key useless

Found by a tester, a model.

**How it showed.** `cluster rotate` replaced a symbolic link to the key with a plain file. With the old key, no host could be added and no secret rotated.

**Cause.** `renew_authority` renamed over the path without following the link.

**Fix.** It writes behind the link. Only that is fixed: a separate copy of the key still goes stale, so [the manual](../../docs/backup.md) now says to copy it again after a rotation. Its cost was not timed.

**Test.** The case `rotate-strands-authority-key`, which failed before the fix and holds after it.
