# A post of stored lines was confirmed while they had one copy

Found by a tester, a model. **It is fixed.**

**How it showed.** During a repair, a post to `/outback` of lines that the table already had got 200 at once. They were on one machine, so a second loss lost them.

**Cause.** It came with [the fix that lets appends go on during a repair](drain-stops-posts-until-all-is-copied.md). A range that an append leaves unchanged may stay at risk, and a range whose input was all dropped as repeats counted as one.

**Fix.** A range that got any input is shared only if it has two copies. Otherwise it is copied before the commit, as a changed one is.

**Test.** The case `repost-is-confirmed-on-one-copy`.

**Cost.** Such a post waits for the repair of its own ranges.
