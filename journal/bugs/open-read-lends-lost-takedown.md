# After a restore, an open read lent its takedown to new ones

Noted by a fixer, from the code, with [an earlier fix](takedown-numbers-return-after-restore.md). A later one made it show.

**How it showed.** One node of eight kept running, with a slow download open, while the others were restored from a backup. A takedown was then added, and a new read from that node gave all 1,000 of its keys.

**Cause.** The reads of one process share a long list of hidden keys by its name, which had only the takedowns' numbers. The restored catalogue gave number 1 out again.

**Fix.** The name also has the hash of the takedowns' random request ids. The leader refuses a name whose hash is no longer right, and the reader then opens the table again.

**Test.** The case `open-read-lends-lost-takedown`.

**Cost.** Nine bytes in that name.
