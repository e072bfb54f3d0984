# A second upgrade undoes changes to the cluster

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** A client's `sync` undid a retirement that was made under 0.6.0, on all hosts, and then exited 1 (2 of 2).

**Cause.** As for [a raised revision](bug-raised-revision-is-undone.md): 0.6.0 raises the revision without the record, so an older, confirmed copy outranks it.

**Test.** The case `second-upgrade-undoes-changes`, expected to fail.
