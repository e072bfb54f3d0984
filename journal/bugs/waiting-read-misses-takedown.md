# A read that had waited for its holders missed a takedown

Found by a model that tested [the fix for downloads](download-outlives-takedown.md).

**How it showed.** Both holders of a key were paused while a short `cat` and a look-up waited. The key was taken down, and two seconds later both gave it.

**Cause.** The guard looked after each 32 KiB of keys, and never by time. A look-up from the view cache had no watch at all.

**Fix.** Every opening has a watch, which asks once it is a second old. The guard consults it [before each piece of lines leaves](slow-cat-outlives-takedown.md), and for CDX whenever the coarse clock has ticked. A look-up that has sent nothing begins again if the takedowns have changed. CDX lines that wait to be given in another order are read again in that case.

A CDX answer of over 4 MiB still checks a line when it comes to it, and up to 64 KiB of such lines may wait to fill a piece.

**Test.** The case `waiting-read-misses-takedown`.

**Cost.** A look-up that takes over a second needs an answer from the leader or the keepers before it is sent. Each cached look-up allocates a watch. Not timed.
