# A folder that was copied over another kept that one's tokens, or turned back into it

**How it showed.** Found by a later tester (a model), in the first fix of the cluster file's revisions. After `cp -rT` of a new cluster's folder over an old one's, commands and nodes went back to the old
cluster's file and secrets, and `rm` removed the wrong cluster's table. Copying a current folder to a drained host left `token.old` valid there.

**Cause.** Copying removes nothing. The old `installed` record outranked the new files, and they were restored from it. A `token.old` that the record lacked was never looked at.

**Fix.** `cluster init` writes a record too, which replaces the old one. A record counts only beside its own token. Opening a folder deletes the `.old` and `.next` tokens that its record lacks.

**Tests.** `test_a_folder_that_is_copied_over_another_leaves_none_of_its_tokens_valid` in `tests/test_cluster_file.py`.

**Cost.** None.
