# One truncated file stops its node from freeing space

Found by independent testing of 0.6.0, by a model.

**How it showed.** A node started with a truncated segment under a delta. After the repair and `rm` of every table it still kept all of its files, and a drain did not end.

**Cause.** A file without readable metadata may rest on any other, so none was deleted while it was there. But it stayed as long as its delta did, and that delta was one of those others.

**The fix.** Such a file holds others only while the leader still wants it, or a delta above it. Sparing just its own deltas would not do: two such files would hold each other's.

**Tests.** The case `truncated-base-pins-disk`, and `FilesThatCannotNameTheirParentsHoldNothingOnceTheyAreUnwanted`.

**Cost.** None.
