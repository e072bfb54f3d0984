# An interrupted move of keepers left revocations needing the former ones

Found by a tester (a model).

**How it showed.** `sync` was run again and exited with 0, but `token revoke` failed while the former keepers were down.

**Cause.** Only the command that moved them released them.

**Fix.** `sync` releases them too. Changes of tokens follow [the rule for a quorum](../agreed-configuration.md#which-keepers-are-enough) as other changes do, and the error names the absent nodes.

**Test.** `tests/cases/catalogue/interrupted_move_needs_former_keepers.py`.

**Cost.** None.
