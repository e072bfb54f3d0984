# A CDX type with two parameters spoils the URL

Found by a tester, a model, that tried the fixes. **It is open.**

**How it showed.** `text/html; charset=utf-8; qs=0.9` put `text/html;` into the URL, and filters on the type missed the line.

**Likely cause.** `http/cdx_columns.cpp` splits at the last `; `.

**Not yet tried.** It could split at the type's first. The tester also saw wrong columns for `text/html ;charset=x`, URLs with `; ` or ` - 101 `, and a file name with a space beside a length of `-`.

**Test.** The case `type-with-two-parameters-spoils-url`, expected to fail.
