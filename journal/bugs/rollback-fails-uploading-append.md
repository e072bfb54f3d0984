# A rollback failed an append that was still uploading

Found by a tester, a model. **It is fixed.**

**How it showed.** A `rollback` during the upload of an append of over 1 MiB failed it with "rolled back after the merge was submitted". Nothing was lost, and a retry worked.

**Cause.** A rollback or `rm` marked every open job of the table. An append was excused only while it had no base, so it failed as soon as it got one, although that base was chosen after the rollback.

**Fix.** An append that has no base yet is not marked, and the excuse is gone. That covers `rm` and queued appends too.

**Test.** The case `rollback-fails-uploading-append`.

**Cost.** None.
