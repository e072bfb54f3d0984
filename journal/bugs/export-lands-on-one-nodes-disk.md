# An export lands on the disk of a node that lacks the mount

Found by independent testing of 0.6.0, by a model.

**How it showed.** `export --shared` of one file said "exported", and the shared folder was empty. Exports of more files failed, though other nodes could have written them.

**Cause.** A node cannot tell a bare mount point from the shared folder. Only a second node's part would show it, and that error was taken for bad input, which no other node tried again.

**Fix.** The node that opens the draft leaves a random mark in it. The export goes on once two machines have found the mark, and a node gets work only after it has found it too.
If no second machine does, another opens the draft, up to eight times. A refusal from one machine, such as S3's of a stale key, now goes to another like any other error.

Looking for the draft alone would not do, since a node may have one of its own from an earlier try.

**Tests.** The case `export-lands-on-unmounted-node`; `tests/test_shared_export.py`.

**Cost.** One more call a node. An export to a folder needs two machines up, in a cluster that has two. A node without the mount keeps an empty hidden draft.
