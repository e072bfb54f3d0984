# `cluster recover` printed lines of JSON

Seen by a model in the output of other cases.

**How it showed.** Before its own words, the command printed the event `cluster_file_ignored` two or three times. So could `token revoke`.

**Cause.** A command goes by the revision that it is about to install, and its watch logged that the file on disk was older.

**Fix.** The watch skips an older file without a word. Nodes, which follow the agreed file, log as before.

**Its time.** With one keeper and one added host it took 50 s on a busy machine, of which etcd's surviving member [waits 40](recover-with-one-added-host-gives-up-early.md). A first try that ran before the added node answered had waited 30 s more for a leader, and failed. Neither was changed.

**Test.** The case `recover-prints-log-lines`.

**Cost.** None.
