# A repeated type spoils a CDX line's URL

Found by a tester, a model.

**How it showed.** With the type `text/html; charset=UTF-8, text/html`, the line's URL was served as `http://a.org/x text/html; charset=UTF-8,`.

**Cause.** `find_type` took the last word that looks like a type.

**Fix.** It goes on to an earlier type if every word from there ends in a comma or semicolon, and it has [a known top-level type](url-with-slashed-word-is-cut.md).

**Tests.** The case `repeated-type-spoils-url`, and `CdxColumns.SpacesMoveNoField`.

**Cost.** A URL with a space, whose last word looks like `text/b,` or `image/b;`, loses that word to the type. Nothing in the line tells the two apart.

**Unregistered types.** The next tester, a model, found that `binary/octet-stream, image/png` then left its first type in the URL (the case `unregistered-first-type-spoils-url`, which failed before). Four customary top-level types and `x-` now count too.
Any other stays in the URL, since the line is ambiguous.
