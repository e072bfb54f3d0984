# A misspelt negated filter kept all lines

Found by a tester, a model. **It is fixed.**

**How it showed.** `filter=!stauts:404` answered the 404s, with status 200.

**Cause.** The name was checked only for lines that failed the filter.

**Fix.** Whenever a CDX line lacks a field, for `fl` and `/outback` too, a name within two letters of a column's is refused. Refusing every other name was tried first, and [broke mixed tables](cdx-line-refuses-cdxj-field.md).

**Test.** The case `misspelt-negated-filter-keeps-all`, which shows the bug on 0.8.0.

**Cost.** None.
