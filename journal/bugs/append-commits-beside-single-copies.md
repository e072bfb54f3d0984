# An append committed a version that one machine could lose

Found by a model that checked a fix against the first promise. It came with [the fix that lets appends go on during a drain](drain-stops-posts-until-all-is-copied.md), and is in no release.

**How it showed.** A machine was lost, and during the repair a post to a range with both copies got 200. Then one more machine was lost, and `cat` of the version that the post had made failed.

**Cause.** An append, or an urgent merge that removes keys, took over an untouched range as long as any holder was up. The posted lines themselves were on two machines, and the same keys would have been lost without the post.
But a job's output is its whole version, and the promise is that two machines have all of it at the commit.

**Fix.** Every range needs two machines (`Base::may_share`). For these jobs a drained node counts as one, since it is up and sound, and its copies are now checked as the others are. That also replaces the special rule for [posts of stored lines](repost-is-confirmed-on-one-copy.md).
To narrow the promise to the posted lines was considered, and is no fix.

**Test.** The case `append-commits-beside-single-copies`.

**Cost.** After the loss of a machine, all posts to a table [wait for its repair](site-post-waits-for-whole-repair.md), as in 0.8.0, and get 503 if that takes over a minute. Posts that touch many ranges did so already. Not timed.
