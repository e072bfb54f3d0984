# An edit with a raised revision is undone

Found by a tester, a model.

**How it showed.** A client's `sync` brought back the wide `input_roots` that the edit had narrowed, on every host, and kept no `.rejected` (2 of 2).

**Cause.** A file whose revision is higher than its record loses the record, so its bundle has `confirmed` 0, and `outranks` compares `confirmed` first.

**Fix.** A command takes the keepers' file if the best that they have has a higher revision and no ancestors, so it no longer sends its own over that. Hosts rank bundles as before.

**The same mistake elsewhere,** found by reading. A raised edit of a stale copy was overwritten by `sync`, with exit 0. It is now kept as `.rejected`.

**Failed attempt.** At first a raised file also kept its record's `confirmed`. It then spread from any one host, and a tester showed [three new bugs](raised-file-spreads-from-one-host.md). That part was undone.

**Rejected.** Counting a file without a record as confirmed, which spreads in the same way. Treating it as a plain edit of the record: secrets that 0.6.0 had changed would be put back.

**Still open.** A host that the edit did not reach undoes it on the others, even one that was down meanwhile. Nodes cannot tell that from a stray file on most hosts. The case `down-host-undoes-raised-edit` is expected to fail. It [undoes commands too](returning-host-undoes-commands.md), unless `sync` runs first.

**Tests.** The cases `raised-revision-is-undone`, `raised-revision-without-record` and `raised-stale-edit-vanishes`, which all failed before.

**Cost.** None.
