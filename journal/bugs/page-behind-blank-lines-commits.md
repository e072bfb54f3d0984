# A page behind blank lines committed as keys

Left by [an earlier fix](page-behind-comment-commits-as-keys.md), as its author, a model, noted.

**How it showed.** An error page behind 9 KiB of white space committed with exit 0.

**Cause.** Formats were told by the first 4 KiB.

**Fix.** `read_head` doubles the head until 2 KiB follow its leading white space, for files, pipes and unpacked data. It stops at 128 KiB, since a reader holds the head in memory and empty keys are legal.

**Test.** `input/page_behind_blank_lines_commits`.

**Cost.** Up to five more reads for input that begins with blank lines.
