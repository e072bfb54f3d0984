# One odd line fails a whole filtered CDX query

Found by a later tester, a model, in [this fix](bug-unknown-field-gives-few-lines.md). **It is open.**

**How it showed.** 100 lines were sound, and one had a space in its key. `filter=status:200` got 400. 0.6.0 gave the sound lines.

**Likely cause.** `CdxLine::check_can_have` fails the query for any line whose fields it cannot tell.

**Test.** The case `one-odd-line-fails-filter`, which is expected to fail.
