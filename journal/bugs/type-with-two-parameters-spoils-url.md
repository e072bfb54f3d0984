# A CDX type with two parameters spoils the URL

Found by a tester, a model, that tried the fixes.

**How it showed.** `text/html; charset=utf-8; qs=0.9` put `text/html;` into the URL, and filters on the type missed the line.

**Cause.** The URL was taken to end before the last `; `. The tester also saw wrong columns for `text/html ;charset=x`, URLs with `; ` or ` - 101 `, and a file name with a space beside a length of `-`.

**Fix.** The type starts at the last word that looks like one and can have the rest as parameters. A reading whose digest looks like a hash beats any other. A file name may have spaces beside a length of `-`, if the redirect is `-` too; otherwise the space may be the redirect's, and the line has no fields.

**Also checked.** A misspelt field in a filter counts as empty in a CDXJ line. pywb's `CDXFilter` does the same, and so did 0.6.0, whose manual promises a 400 only for unknown parameters. Such lines may have any field, so it stays.

**Tests.** The case `type-with-two-parameters-spoils-url`, and `CdxColumns.SpacesMoveNoField`.
