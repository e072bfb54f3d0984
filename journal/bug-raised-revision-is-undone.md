# An edit with a raised revision is undone

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** A client's `sync` brought back the wide `input_roots` that the edit had narrowed, on every host, and kept no `.rejected` (2 of 2).

**Cause.** A file whose revision is higher than its record loses the record, so its bundle has `confirmed` 0, and `outranks` compares `confirmed` first.

**Test.** The case `raised-revision-is-undone`, expected to fail.
