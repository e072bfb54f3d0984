# A rollback that had acted was reported as refused

Suspected by a tester, a model, and shown by another model.

**How it showed.** The answer to a `rollback` was lost, and the table was removed before the command's own retry. It exited 1, and HTTP would give 404, though readers had seen the rollback.

**Cause.** The leader knew the repeat and did nothing, but then failed to list the table's versions for its answer. `rm` and `view create`, which are also remembered so, answer without a look at the table.

**Fix.** It answers with no versions, and the command says that the table has been removed since.

**Test.** The case `repeated-rollback-finds-no-table`.

**Cost.** `current` can be 0 in the answer to a rollback.
