# Moving the data folders to new disks ended all created tokens

Found by a tester, a model. [An earlier fix](whole-restore-revives-revoked-token.md) had caused it.

**How it showed.** The hosts' cluster folders were read-only, and the stopped cluster's data folders were copied to new disks. All created tokens got 401, and `cluster sync` overwrote the operator's list with the empty one.
If the move also changed each `dir`, `sync` threw that edit out as outdated, and the nodes went on waiting for it.

**Cause.** Nodes cannot tell a move from a restore, so they start without created tokens, under a bundle of the same revision. `sync` took that for a change that someone had made.

**Fix.** The nodes keep the doubted list in their bundle, unused. `sync` makes it valid again, and says so. If its folder has the very bundle that they doubt, it keeps that one, and so its edit.
Only the operator knows that nothing was revoked since, so this takes a `sync` with the authority's key at hand, which a client's copy lacks. Other changes [keep the list](early-change-ends-doubted-tokens.md).

**A first version** kept no list, and let any `sync` send its own folder's. A tester showed that no folder has the tokens that were changed over HTTP.

**Tests.** The cases `new-disks-end-created-tokens`, `new-disks-end-tokens-made-over-http` and `move-to-new-disks-never-syncs`.

**Cost.** After such a move, created tokens are refused until `sync`. After a real restore, the operator's `sync` from a folder that missed a revocation brings that token back, with a message.
