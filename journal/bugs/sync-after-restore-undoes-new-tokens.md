# After a restore, `cluster sync` undid later changes of tokens

Found by a tester, a model.

**How it showed.** A cluster with read-only folders was restored, and a token was created. The next `sync` from the same folder ended it, with exit 0.

**Cause.** That folder had revisions from after the backup. `token create` ignored it and built on the nodes' bundle, and `sync` then sent the folder's for its higher number.

**Fix.** A change of tokens first sends a folder that is ahead, as the `cluster` commands do. If the change came from elsewhere, as over HTTP, [the folder's bundle is refused](abandoned-secrets-undo-revocation.md).

**Test.** The case `sync-after-restore-undoes-new-tokens`.

**Cost.** None.
