# An edit with a raised revision is undone

Found by a tester, a model.

**How it showed.** A client's `sync` brought back the wide `input_roots` that the edit had narrowed, on every host, and kept no `.rejected` (2 of 2).

**Cause.** A file whose revision is higher than its record loses the record, so its bundle has `confirmed` 0, and `outranks` compares `confirmed` first.

**Fix.** Such a file keeps its record's `confirmed`, if the record is of the same cluster, so it ranks as a change on top of that. If the hosts have no record at all, a command takes their file when it has a higher revision and no ancestors.

**The same mistake elsewhere,** found by reading. A raised edit of a stale copy was overwritten by `sync`, with exit 0. It is now kept as `.rejected`.

**Rejected.** Counting a file without a record as confirmed: one host with a stray revision would undo confirmed changes. Treating it as a plain edit of the record: secrets that 0.6.0 had changed would be put back.

**Tests.** The cases `raised-revision-is-undone`, `raised-revision-without-record` and `raised-stale-edit-vanishes`, which all failed before.

**Cost.** A raised file on one host spreads to the others, unchecked, as under 0.6.0.
