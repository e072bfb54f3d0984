# A token that was created over HTTP changed `secrets` in everyone's cluster file

Found by a tester, a model. Release 0.8.0 does the same.

**How it showed.** A node's cluster folder was read-only, and it was asked to create a token. All cluster files then named a folder under that node's data as their `secrets`, and `cluster sync` failed on other machines.

**Cause.** Such a node keeps its secrets in its data folder. A change of secrets wrote the agreed file out again as the caller sees it, with that path.

**Fix.** It changes only the revision of the agreed text.

**Left.** A file that already has such a path keeps it, and an edit of `secrets` is refused. A symbolic link from that path to the real folder should serve; that was not tried.

**Test.** The case `http-token-moves-everyones-secrets`.

**Cost.** None.
