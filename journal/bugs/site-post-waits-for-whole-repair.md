# A post waits for its table's whole repair

Found by a tester, a model. **It is open.**

**How it showed.** A machine was lost, and thin links made the repair take minutes. A post of 500 lines got 503, although they all fell into a range with both copies. Smaller posts were taken then, and now wait too.

**Cause.** Two aims conflict. Appends should go on with any one machine at fault, during a repair too. But the first promise is that a job commits only once two machines have its full output, and an append is a job whose output is a whole version of its table.
While any range has one copy, no new version can keep that promise.

**Fix.** None. Sharing ranges that have one copy was built, and [undone](append-commits-beside-single-copies.md): one more loss made a version unreadable that had just been confirmed. A fault may cost time, so the promise won.
To have both, a post would have to be confirmed once two machines have its lines, with no version of its own, and readers would have to merge such lines in. That was not tried.

**Test.** The case `site-post-waits-for-whole-repair`, which is expected to fail. The tester's first post of one line was left out of its set-up, since that one now waits as well.
