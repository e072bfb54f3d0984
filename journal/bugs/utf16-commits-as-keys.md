# Some UTF-16 files committed as keys

Found by a tester, a model, in release 0.8.0.

**How it showed.** A list with one control character, or a Russian one without a byte order mark, gave keys such as `\0h\0t\0t\0p`.

**Cause.** The check gave up at the first control character or odd byte, and without a mark demanded half ASCII.

**Fix.** One character in sixteen may be a stray. Eight whole line ends are proof too, if few other bytes are LF. `append`, `sort` and lists share the check.

**Test.** `input/utf16_commits_as_keys`, with `cyrillic`; `AStrayByteDoesNotHideWideText`.

**Cost.** None.
