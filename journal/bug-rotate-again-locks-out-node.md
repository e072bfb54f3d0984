# A repeated rotation locks out a node

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** The repeat exited 0, but the node and the rest then refused each other (2 of 2, with renames slowed to widen the window).

**Cause.** `begin_rotation` draws new tokens even when some were announced, and each side dials only with its current token.

**Test.** The case `rotate-again-locks-out-node`, expected to fail.
