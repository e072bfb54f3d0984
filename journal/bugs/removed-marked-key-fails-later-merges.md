# A list that had removed a marked key failed later merges

Found by a tester, a model, in a fix that was not yet released.

**How it showed.** The second `merge` with a list that names a key with a byte order mark failed.

**Cause.** [The fix for joined lists](joined-list-keeps-removed-key.md) refused any marked line if no marked key matched.

**Fix.** The job fails only if the line without its mark is a key that stays.

**Test.** `nights/removed_marked_key_fails_later_merges`, and three tests in `tests/test_removal_lists.py`.

**Cost.** A list with a marked line goes whole to every node, and not by range.
