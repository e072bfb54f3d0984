# A damaged list of takedowns barred the backups of a restored cluster

Found by a tester, a model. It came with [the check of a damaged list](damaged-list-drops-takedowns.md), and is in no release.

**How it showed.** A cluster was restored from a backup whose list of takedowns then rotted. Each backup to that place failed, saying that not all of them were in force, though they were.

**Cause.** The check compared the bytes of the lists, and a restored takedown has another request number and perhaps another id.

**Fix.** A backup's entry in the index also has the time of its last takedown, and a sum of what each hides. The list may be written anew if the takedowns in force up to that time give the same sum. The sum includes the list's own checksum, so one that release 0.8.0 has copied to a later backup proves nothing.

**Test.** The case `restored-takedowns-bar-backup`. For the other side, `damaged-list-drops-takedowns`.

**Cost.** Two more fields in the index. A backup of release 0.8.0 has neither, so there the bytes must still match.
