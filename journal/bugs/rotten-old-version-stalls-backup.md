# A rotten old version stalled the backup of a sound one

Found by a tester, a model.

**How it showed.** Both copies of a range of the version that was backed up last had rotted unseen. The backup of a sound later version had not ended after 40 s.

**Cause.** A span's changes are read from the two versions if the old one seemed whole at the start. The read then waited for the lost range, and each retry took the same path.

**Fix.** Once that comparison meets a lost or unreachable range, the node begins the piece again, and compares the table with the chain in the place, which has the same keys as the old version. If the lost range is the current version's, that read waits and fails as before.

**Test.** The case `rotten-old-version-stalls-backup`, whose backup now takes under a second.

**Cost.** Such a span's chain is fetched from the place.
