# A drain stopped posts until all was copied

Found by a tester, a model, in release 0.8.0.

**How it showed.** `cluster drain` of a sound node stopped all appends to a large table until that node's whole share of it was copied. The loss of a machine did the same.

**Cause.** A commit needed two copies of every range, even of those that the post did not touch, and copies on a drained node do not count.

**Fix.** An append takes over an untouched range as long as any holder is up (`Base::may_share`). That range is no less safe than without the append. It takes a base that has been mirrored, since a spread range's runs go with its version.
A range that it changes still needs two machines. During a drain the second may be the drained node, which is sound and has the base (`Base::is_leaving_holder`). Once the repair has brought the range's lower layers to a third node, the
delta goes there, or appends would stay a step ahead of the repair for ever. If the other holder is lost, the append waits for that range's repair, which goes first (`ReplicaRepairer::hurry`). Other merges still wait for all ranges.

That alone would have stopped the repair: each version has its own repairer, and appends replace a version sooner than one large copy ends. So a replaced version stays until its copies and checks have ended and the current one
has built on them, and later versions neither repeat those nor add to a node's three copies at a time.

The first attempt only hurried the changed ranges. The case then passed or failed by where its one range lay: 12 MB beside three other copies take over a minute at 4 Mbit/s. And posts of random URLs would have waited for nearly all ranges.

**Test.** The cases `drain-stops-posts-until-all-is-copied` and `repair-under-steady-appends`, and `VersionsShareTheirCopiesAndAHurriedOneGoesBesideThem`.

**Cost.** A version that an append has just committed may have one of a range's two copies on the drained node. The part of this fix for a lost machine broke the first promise, and [was undone](append-commits-beside-single-copies.md).
