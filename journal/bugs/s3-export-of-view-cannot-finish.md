# An export of a view to S3 could not be finished

Found by a tester, a model, in release 0.8.0.

**How it showed.** After a crash while its files appeared, and one append, the same command was refused. Half of the files stayed visible.

**Cause.** An export's id covers the versions of its tables, and a view has no `@VERSION` to name the old ones.

**Fix.** For a view, half of the id stands for the command and the takedowns. If the target has another id of that command, all of that try's files are already uploaded, so they are completed from its notes, and the client says so. Replacing them with the present keys was rejected: S3 cannot fence a paused node, which could then mix or delete a later export's files. After a new takedown the command is still refused, since it would publish hidden keys. An export that had not begun to publish starts again.

**Test.** `exports/s3_export_of_view_cannot_finish`; `test_a_views_export_is_finished_as_it_was_begun_unless_keys_were_taken_down_since`.

**Cost.** One more note. An export of a view that 0.8.0 left unfinished is not resumed.
