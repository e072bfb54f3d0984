# A repeated rotation locks out a node

Found by a tester, a model.

**How it showed.** The repeat exited 0, but the node and the rest then refused each other (2 of 2, with renames slowed to widen the window).

**Cause.** `begin_rotation` draws new tokens even when some were announced, and each side dials only with its current token.

**Fix.** Tokens that an earlier try announced stay valid until `--finish`, so a node that went on to one is let in, and fetches the rest.

**Rejected.** Using the announced tokens again. They may have been stolen between the tries, and would then outlast `--finish`.

**Test.** The case `rotate-again-locks-out-node`, which failed before.

**Cost.** `token.next` and `token.old` may hold several tokens, with a line `--` between them.

**Also.** `rotate` and the manual now say that a backup of the authority's key is stale after it.
