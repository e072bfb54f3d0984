# A damaged list of takedowns was dropped by the next backup

Found by a tester, a model. **It is fixed.**

**How it showed.** A cluster was rebuilt, so only its backups knew a takedown. That list was damaged during the next backup, which exited 0 without the takedown. Restores take the newest list, so each then served the taken-down key.

**Cause.** The survey treated a damaged list like damaged keys, which can be written anew from the table.

**Fix.** A lost list is written anew only if the cluster can prove that it has all of it: the index has the list's length and checksum, and the takedowns in force must begin with just those bytes. Later takedowns only lengthen the list. Otherwise the backup fails and names the file. An earlier backup's list will not do in its place, since it may lack the last takedowns. An option to drop them was rejected, since a new place does the same and keeps the old one.

**Test.** The case `damaged-list-drops-takedowns`, and `test_a_lost_list_of_takedowns_is_written_anew_only_if_all_are_in_force`.

**Cost.** If a list is damaged and one of its takedowns is lifted between two backups, backups to that place fail until the file is put back.
