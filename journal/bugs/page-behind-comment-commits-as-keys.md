# A page behind a long comment committed as keys

Found by a tester, a model, in release 0.8.0.

**How it showed.** An error page that began with 5 KiB of comment replaced a table.

**Cause.** The first 4 KiB had no tag.

**Fix.** A full head of comments, one of which spans lines, is taken for a page. Keys that are each a comment still pass. Blank lines have [a fix of their own](page-behind-blank-lines-commits.md).

**Test.** `input/page_behind_comment_commits_as_keys`.

**Cost.** None.
