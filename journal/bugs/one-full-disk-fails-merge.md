# One full disk failed a merge into a spread table

Found by a tester (a model).

**How it showed.** With one disk of four full, a `merge` failed within 3 s with "No space left on device".

**Cause.** A holder writes a slice of the base to its disk before it serves it. While the base's mirror was under way the full node was the only holder, and six failures came at once.

**Fix.** A range that has failed on the disk of its base's only holder waits for the mirror's second copy. `job status` says so. It fails as before if the mirror finds no room, or after `--patience`.

**Test.** The case `one-full-disk-fails-merge`. It depends on timing: before the fix it failed one run of two here, and six of the tester's seven.

**Cost.** Such a range waits for a copy.
