# One odd line fails a whole filtered CDX query

Found by a later tester, a model, in [this fix](unknown-field-gives-few-lines.md).

**How it showed.** 100 lines were sound, and one had a space in its key. `filter=status:200` got 400. 0.6.0 gave the sound lines.

**Cause.** `CdxLine::check_can_have` fails the query for any line whose fields it cannot tell.

**Fix.** Columns are counted from the right, so spaces before the status no longer shift them. The older test that had been changed to avoid such a line is as it was. A line that still cannot be read gets a 400.

**Test.** The case `one-odd-line-fails-filter`.

**Cost.** None.
