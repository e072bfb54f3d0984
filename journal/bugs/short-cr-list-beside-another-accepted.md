# A second removal list hides one with CR line ends

Found by a tester, a model, that tried the fixes.

**How it showed.** A list of two keys with a CR between them was accepted beside another list, and its keys stayed. The summary counted the line as unmatched.

**Cause.** One CR counted as a line end only if there was no other line, and all lists were counted together. Lists with LF CR line ends, or with an empty line after the one, passed for the same reason.

**Fix.** Each list is judged by itself as it is read. Empty lines, and lines that start with a CR, do not show that it has LF line ends.

**Cost.** One more pass over the lists' bytes. A list of a single key with a CR, which the input lacks, is now refused beside another list as it is alone.

**Tests.** The cases `short-cr-list-beside-another-accepted` and `lf-cr-list-accepted`.
