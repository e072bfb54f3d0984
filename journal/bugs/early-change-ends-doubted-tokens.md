# A change before `cluster sync` ended the tokens that were in doubt

Found by two testers, both models.

**How it showed.** The hosts' cluster folders were read-only, and all nodes started on copies of their data folders, so they [refused all created tokens](new-disks-end-created-tokens.md). A `token create`, or the `cluster recover` that the manual's restore puts first, then ended those for good.

**Cause.** Each change dropped the doubted list, so that it could not be revived months later.

**Fix.** Changes keep the list. `token revoke` ends a doubted token too, as does a new one of its name. An operator who has created tokens anew may have meant the old ones to stay ended, so from then on a plain `sync` only says that they exist, and [`sync --revive-tokens`](last-revocation-revives-doubted-tokens.md) revives them.

**Tests.** The cases `early-change-ends-doubted-tokens` and `recover-after-restore-ends-tokens`.

**Cost.** After a real restore and `recover`, the operator's first `sync` now brings back a token that was revoked after the backup, and says so, as it did without `recover`. A second restore replaces a list that is still in doubt.
