# A second `load` commits on damaged chunks that it never read

Found by a later tester, a model, as what [this fix](bug-later-night-commits-unread-damage.md) leaves. **It is open.**

**How it showed.** Both copies of a chunk were damaged, and the same file was loaded again with one more. The load exited 0, `at_risk` was 0, and a job on the dataset failed.

**Likely cause.** `offer_dataset` trusts the index. Only a job's base is checked before a commit.

**Test.** The case `reload-commits-unread-damage`, which is expected to fail, and can miss.
