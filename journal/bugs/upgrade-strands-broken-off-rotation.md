# An upgrade strands a rotation that 0.8.0 broke off

Found by a tester, a model. **It is open.**

**How it showed.** A `cluster rotate` of 0.8.0 broke off after the keepers had agreed on its first step, and before it wrote its own folder. After the upgrade the nodes refused every `cluster` command from that folder. With read-only hosts, no folder existed that they accept.

**Cause.** During a rotation the nodes trust only the announced token, since the old one may be stolen. This release notes that token in its folder before it sends it. Release 0.8.0 did not.

**Why it is open.** That folder has just what a thief's copy has. The authority's key could tell them apart, but the nodes know no proof by that key, and none was built.
The way out is to copy a host's `token.next` to `secrets/offered-tokens`, which the manual now says, and the variant `offers` shows.

**Test.** The case `upgrade-strands-broken-off-rotation` is expected to fail.
