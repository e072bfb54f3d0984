# The repeat of a committed restore failed

A tester, a model, found it.

**How it showed.** Once `--keep` had dropped its backup, a restore that was repeated with its request id exited 1.

**Cause.** The client read the place before it looked for the id.

**Fix.** It asks for the id first. The leader leaves out of the comparison all that came from the backup.

**Test.** The case `repeat-of-committed-restore-fails`.

**Cost.** One more call for a restore with a request id.
