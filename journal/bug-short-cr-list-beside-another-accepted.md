# A second removal list hides one with CR line ends

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** A list of two keys with a CR between them was accepted beside another list, and its keys stayed. The summary counted the line as unmatched.

**Cause.** `ListCutter::next` takes one CR for a line end only if there is no other line, and it counts all lists together.

**Not yet tried.** Each file could be judged in `read_list`. Lists with LF CR line ends are accepted too.

**Test.** The case `short-cr-list-beside-another-accepted`, expected to fail.
