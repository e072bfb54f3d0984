# After one failed write, a keeper's notes were never written again

Found by a model that read the code.

**How it showed.** A keeper that once could not write `cluster.json.sequence-0` did not write it again until its next start. A snapshot of its data disk would then have gone unnoticed.

**Cause.** To log the failure only once, the keeper forgot the path. The note of a gap counted as written before it was.

**Fix.** Both are tried again with each write, and a failure is logged once for each run of failures.

**Test.** The case `failed-note-is-never-written-again`. The note of a gap has no test of this.

**Cost.** On a read-only cluster folder, each write of the catalogue makes one or two calls that fail.
