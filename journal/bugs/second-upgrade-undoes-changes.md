# A second upgrade undoes changes to the cluster

Found by a tester, a model.

**How it showed.** A client's `sync` undid a retirement that was made under 0.6.0, on all hosts, and then exited 1 (2 of 2).

**Cause.** As for [a raised revision](raised-revision-is-undone.md): 0.6.0 raises the revision without the record, so an older, confirmed copy outranks it.

**Fix.** The same, and so is what is still open.

**Test.** The case `second-upgrade-undoes-changes`, which failed before.

**Cost.** A copy that 0.6.0 changed, and that has fallen behind since, looks like a raised edit. Its first command keeps it as `.rejected` and exits 1.
