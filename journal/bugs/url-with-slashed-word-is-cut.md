# A URL that ends in a word like `1/2,` is cut

Found by a tester, a model, who tried the fix for [repeated types](repeated-type-spoils-url.md).

**How it showed.** The URL `http://a.org/x?q=flour 1/2,` was served without its last word, which went into `mime`.

**Cause.** `find_type` took any earlier word with one slash and a final comma or semicolon for the first of a list of types.

**Fix.** That word must begin with a registered top-level type, or with that of the last type. `warc/revisit` is never part of a list. The list may also begin with `text/html ;charset=x,`.

**Tests.** The case `url-with-slashed-word-is-cut`, and `CdxColumns.SpacesMoveNoField`.

**Cost.** In a list of different types, a first one with an unregistered top-level type stays in the URL.
