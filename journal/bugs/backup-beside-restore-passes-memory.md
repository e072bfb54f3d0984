# Backups beside restores passed the memory limit

A tester, a model, found it.

**How it showed.** With keys of nearly 1 MiB, two restores, a `backup --verify` and a sort took nodes of 64 MiB to 67 to 71 MiB.

**Cause.** Restores and backups each had threads of their own, so a node could merge three chains at once.

**Fix.** They share one turn for each 96 MiB of `--memory`. A chain is fetched before its turn, so a mount that hangs holds none.

**Test.** The case `backup-beside-restore-passes-memory`.

**Cost.** On small nodes they wait for each other.
