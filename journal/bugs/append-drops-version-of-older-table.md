# An append drops a version of an older table

Found by a tester, a model. **It is fixed.**

**How it showed.** Once a table had had as many jobs as its `--keep`, the first append after a rollback dropped the version with the earlier appends, while much older versions stayed.

**Cause.** [The first fix](append-drops-version-within-keep.md) let earlier rows of appends use only the room that jobs' versions left of `--keep`. That is none, for good, after `--keep` jobs. Its case used a young table, and the manual had been reworded to allow the rest, which was wrong.

**Fix.** Earlier rows have room of their own, `--keep` - 1 for the table, latest first. That is the most that the `--keep` versions which were current last can need. A rule by position alone (keep the last `--keep` of the list) was considered and dropped: a rollback would then make a version go.

**Test.** The case `append-drops-version-of-older-table`, and the seeded `Versions.ThoseThatWereCurrentLastStayWhateverMadeThem`.

**Cost.** A table may keep up to 3 x `--keep` - 1 versions in place of 2 x `--keep`, but only after as many rollbacks. `ARollbackLetsNoVersionGoAndKeepBoundsThemAll` allows five in place of four for that reason.
