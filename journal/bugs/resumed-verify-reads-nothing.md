# A resumed `backup --verify` read nothing

A tester, a model, found it.

**How it showed.** After a failed `--verify` and then silent rot, the next `--verify` exited 0 at once, and its restore failed.

**Cause.** Reading a chain was part of writing its span, and an earlier try's receipt stood for both.

**Fix.** Checking is a step of its own, which leaves no receipt and covers an earlier try's pieces too. `--verify` also compares the keys again.

**Test.** The case `resumed-verify-reads-nothing`.

**Cost.** Each backup now reads all files that it needs, about one copy of the table; see [backup-rests-on-rot](backup-rests-on-rot.md).
