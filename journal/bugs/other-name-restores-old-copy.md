# An old copy of a place was restored under another of its names

Found by reading, by a model, after a tester's find about [links and a root's identity](linked-place-restores-old-mount.md). It is a gap of [the record of a place's last backup](same-cluster-restores-old-copy.md), which is in no release.

**How it showed.** The last backup was made through a link. With an older copy at the place, `restore` by the plain name exited 0 and served keys that had been taken down. `backup list` showed such a copy without a word.

**Cause.** The record was kept under the place's name as the client gave it.

**Fix.** The node that lists the place says where the name leads. The record goes under both names, and the later of the two counts. The resolved name alone would miss a link that is turned to an old copy. `backup list` now warns where `restore` refuses, and still lists, since that is how an operator finds the number for `--backup`.
The record was also read after the place was listed, so a backup that ended in between made a sound place look old. The place is now listed again before it is doubted.

**Test.** The cases `other-name-restores-old-copy` and `backup-beside-restore-is-called-old`.

**Cost.** One more record for a place that is named through a link, and up to two more calls to the leader for a listing.
