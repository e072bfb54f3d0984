# A change of tokens that failed on a full disk stopped all commands

Found by a tester (a model).

**How it showed.** After a failed `token create`, `rm` could not make room.

**Cause.** Every command first tried to finish the install, and ended with its error.

**Fix.** That step gives way to a disk's error. Commands that change the folder still finish it first, or fail.

**Test.** `tests/cases/tokens/failed_token_change_stops_rm.py`.

**Cost.** None.
