# A brief mapped write commits as a blend

Found by a later tester, a model, as what [this fix](mapped-writes-commit-as-a-blend.md) leaves.

**How it showed.** The client was paused in mid-file, while a program of its own user did that. The job exited 0 with about 200,000 old keys and 1,800,000 new ones.

**Cause.** tmpfs sets no time for such a write, and mappings are looked for only at the start and the end of a read.

**Fix.** Every piece of a file on tmpfs is read twice and compared, whoever owns it.

**Test.** The case `short-mapping-commits-blend`.

**Cost.** That second read, which was not timed. `sort` does not make it.
