# Moving the data folders to new disks ended all created tokens

Found by a tester, a model. [An earlier fix](whole-restore-revives-revoked-token.md) had caused it.

**How it showed.** The hosts' cluster folders were read-only, and the stopped cluster's data folders were copied to new disks. All created tokens got 401, and `cluster sync` overwrote the operator's list with the empty one.
If the move also changed each `dir`, `sync` threw that edit out as outdated, and the nodes went on waiting for it.

**Cause.** Nodes cannot tell a move from a restore, so they start without created tokens, under a bundle of the same revision. `sync` took that for a change that someone had made.

**Fix.** `sync` keeps the folder's bundle if the nodes' was made from it in that way, sends it, and says that its tokens are valid again. Only the operator knows that nothing was revoked since, so no other command does this: `recover` follows a real restore.

**Tests.** The cases `new-disks-end-created-tokens` and `move-to-new-disks-never-syncs`.

**Cost.** After such a move, created tokens are refused until `sync`. After a real restore, a `sync` from a folder that missed a revocation brings that token back, with a message.
