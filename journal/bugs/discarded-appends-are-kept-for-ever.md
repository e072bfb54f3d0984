# Discarded appends were kept for ever

Found by a tester, a model.

**How it showed.** Each `rollback --discard-appended` left one more version that `--keep` never dropped.

**Cause.** Appended versions did not count, so with few jobs none of them went.

**Fix.** That of [the dropped version](rollback-drops-appended-version.md).

**Test.** The case `appends/discarded_appends_are_kept_for_ever`.

**Cost.** Such a rollback can be undone only until the table's next append.
