# A later night commits on files that it never read

Found by independent testing of 0.6.0, by a model.

**How it showed.** A bit had flipped in both copies of a range. The next night changed other ranges, exited 0, and made a version that could not be read, though its input was sound and could now be deleted.

**Cause.** An unchanged range shares the base's files, and an update reads at most one copy. A listed copy was taken for a sound one.

**The fix.** From the moment that there is a plan, each holder checks the base's files of all ranges that are updated in place, up to 32 in a call, beside the job's other work. The commit waits until every such copy has passed.
One that fails is set aside, and the usual repair replaces it. If a job needs the keys of a range of which no node has anything, it now fails at once and names the file. It used to wait out its patience.

A job that reused the base's input files does not start again by itself in that case, since its input is fixed before it is read. The next `submit` does start from scratch.

**Tests.** The case `later-night-commits-unread-damage`; `test_a_merge_replaces_damaged_copies_of_its_base_before_it_commits` and `test_a_merge_into_lost_keys_fails_at_once`, which all failed before.

**Cost.** Every later night and merge reads both stored copies of its base from disk, however little has changed, and waits for the slowest holder. The calls count as replication. It was not timed here.

It was [timed](../what-the-fixes-cost.md) later, together with the other fixes: an unchanged night of 2 GB went from 0.32 s to 0.67 s.
