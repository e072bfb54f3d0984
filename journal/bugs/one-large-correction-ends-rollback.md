# Corrections pushed versions out of `--keep`

Found by a tester, a model. It came with [the fix that lets a post replace lines](corrected-post-keeps-stale-capture.md).

**How it showed.** One post of 5 MB that corrected its captures made five versions, so the table could not be rolled back to before it.

**Cause.** The stale lines of each MiB are removed by a merge, and each merge counted towards `--keep`.

**Fix.** Such a merge is submitted with an empty list of posts, which makes its version part of the row of appends. It still begins as a merge, so it holds its place in the queue and may remove keys. Like an append it is mirrored before its commit, since it takes the place of the row's last version.

**Test.** The case `one-large-correction-ends-rollback`.

**Cost.** None. A `/delete` still counts towards `--keep`, as the manual says.
