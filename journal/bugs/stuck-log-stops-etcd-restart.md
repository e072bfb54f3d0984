# A node whose log was stuck never restarted its etcd member

Found by a tester, a model, as a gap of [log-on-hung-disk](log-on-hung-disk.md).

**How it showed.** With the node's log going to a full pipe, its crashed member stayed down. If the pipe's reader had ended, etcd's next words killed the node by SIGPIPE.

**Cause.** The thread that supervises etcd copied its output to standard error itself, past the log's thread. A failed invariant did the same before it aborted, so the node would have hung and kept its lease.

**Fix.** Both go through the log's thread, by `write_log_text`. A forked child, which lacks that thread, writes by itself.

**Test.** The case `stuck-log-stops-etcd-restart`, with its variant `closed`, and `Invariant.EndsTheProcessThoughItsLogIsStuck`.

**Cost.** While the log is stuck, etcd's output is dropped beyond 256 KiB, like the node's own lines. Not timed.
