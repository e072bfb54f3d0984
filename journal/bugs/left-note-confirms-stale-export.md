# A note that was left confirmed a stale export

Found by a tester, a model. It came with a fix of [a lesser bug](repeat-fails-while-notes-are-cleared.md), and was in no release.

**How it showed.** S3 refused the listing of uploads at the end of a view's export, or one PUT of the note `files` arrived late. On later nights the same command exited 0, wrote nothing, and left the old lines.

**Cause.** That note alone had come to mean that no client was told of the success. It was deleted last, so any failure in clearing kept it, and a late PUT brought it back.

**Fix.** That change is undone. An earlier try counts only with the notes of all its files, and notes are deleted before uploads are listed.

Deleting the note despite a failure would not have covered the late PUT. A sign made of two notes would fall to two late PUTs. Neither was built.

**Test.** The case `left-note-confirms-stale-export`, and its variant `slow`.

**Cost.** The lesser bug is open again.
