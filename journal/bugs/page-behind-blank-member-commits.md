# A page behind a blank gzip member committed as keys

Found by a tester, a model, in [an earlier fix](page-behind-blank-lines-commits.md).

**How it showed.** A file's first gzip member was a blank line, and its second an HTML error page. The job exited 0 with the page's lines as keys.

**Cause.** Only the first member that had any byte was checked for a page.

**Fix.** A member of nothing but white space counts as an empty one did. zstd frames, `sort` and uploads take the same path.

**Test.** `input/page_behind_blank_member_commits`.

**Cost.** None.
