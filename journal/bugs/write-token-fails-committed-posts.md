# Committed posts got 503 under load

Found by a tester, a model. It came with [the fix that lets a post replace lines](corrected-post-keeps-stale-capture.md).

**How it showed.** With 90 crawlers and a token that may write, most posts were committed and then got 503, since the node was busy. The node confirmed a small part of what it does for a token that may only append.

**Cause.** Each post looks its lines up after its commit. It did so in a removal's turn, of which a small node has one, and waited for that only 10 s.

**Fix.** A committed post waits for as long as its client does, which also slows the clients down. These looks have turns of their own, so they no longer hold up a `/delete`.

**Test.** The case `write-token-fails-committed-posts`.

**Cost.** The look-ups remain, so posts by a token that may write are still slower than others. On a busy machine the case confirmed 129 to 139 posts in five runs, where the tester saw 954 with a token that may only append. The append's merge reads the neighbours of its keys anyway, and could say whether any look is needed. That was not built.
