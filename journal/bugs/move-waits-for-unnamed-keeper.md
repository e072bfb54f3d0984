# After a move, the cluster waited for a keeper that no command could name

Found by a tester, a model. **It is fixed.**

**How it showed.** Five machines had lost the last one, and were moved to four new hosts. The nodes waited for "node 4", and advised a `cluster recover` that takes only names in the cluster file.

**Fix.** The wait is right: those copies cannot know what the fifth had, and the file may be the one that is out of date. The message now says that the file lacks the node, and to add it. It can then be started or given up.

**Test.** The case `move-waits-for-unnamed-keeper`, which does what the message says.

**Cost.** None.
