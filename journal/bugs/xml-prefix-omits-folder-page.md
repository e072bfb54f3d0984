# The XML prefix query left out a folder's page

Found by a tester, a model. **It is fixed.**

**How it showed.** It listed one of three URLs under `/blog/`.

**Cause.** It became the CDX server's prefix query, which puts the last slash back. OutbackCDX's XML route does not.

**Fix.** It searches for the URL's bare key.

**Test.** The case `xml-prefix-omits-folder-page`, which shows the bug on 0.8.0.

**Cost.** None.
