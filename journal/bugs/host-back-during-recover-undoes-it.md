# A host that returned during `recover` undid it

Found by a tester (a model).

**How it showed.** A given-up host started once the cluster served again, but before the command ended. The added hosts were dropped, and a commit could not be read.

**Cause.** `recover` confirmed the file last.

**Fix.** It confirms the file, with its gap and any moved etcd members, before it tells the keepers to go on. Those that answer must be a quorum once the named nodes are given up, so a `recover` that cannot succeed confirms nothing.

**Test.** `tests/cases/catalogue/host_back_during_recover_undoes_it.py`.

**Cost.** None.
