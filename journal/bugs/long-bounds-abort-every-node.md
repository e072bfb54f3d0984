# Long bounds aborted every node after a commit

Found by a tester, a model, in release 0.8.0.

**How it showed.** Once the bounds of a table's ranges came to over 4 MiB, all nodes ended with "expected that a record fits its format" just after a `--local` night.

**Cause.** The kept hashes had all splitters in one record, and the key file's writer asserted its size.

**Fix.** The header is written in records of 1 MiB, and a record that is too long is an error of that one file. That also covers a member of a bundle that swells. [Splitters now have a limit](long-splitters-pass-leaders-memory.md) on later nights too.

**Test.** `tests/cases/nights/long_bounds_abort_every_node.py` and `ExtremeKeys.ARecordThatReadersWouldRefuseIsAnError`.

**Cost.** A header of over 1 MiB has several records. Earlier files read as before.
