# Tokens in doubt came back unasked

Found by a tester, a model, that tried [the fix which keeps such tokens](early-change-ends-doubted-tokens.md).

**How it showed.** After a restore with read-only cluster folders, the operator left the old tokens refused and created another. Once that was revoked too, a plain `cluster sync` revived them all, even one that was revoked after the backup.
So did the `sync --authority-key` that `rotate` asks for to approve a token.

**Cause.** `sync` asked whether the list of tokens was empty now, not whether any had been created since. And one option meant both "approve" and "revive".

**Fix.** Creating a token marks the doubted list as superseded. From then on only `sync --revive-tokens` revives it, and any other `sync` names its tokens.

**Not chosen.** If `--authority-key` revived only when it has nothing to approve, a script that runs it before each rotation would still revive them.

**Test.** The case `last-revocation-revives-doubted-tokens`, and its variant `rotates`. `early-change-ends-doubted-tokens` now gives the new option.

**Cost.** One option, and one more entry in the bundle while tokens are in doubt.
