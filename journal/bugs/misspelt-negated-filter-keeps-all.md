# A misspelt negated filter kept all lines

Found by a tester, a model. **It is fixed.**

**How it showed.** `filter=!stauts:404` answered the 404s, with status 200.

**Cause.** The name was checked only for lines that failed the filter.

**Fix.** `certain_field` checks it whenever a field is missing, so `fl` and `/outback` do too.

**Test.** The case `misspelt-negated-filter-keeps-all`, which shows the bug on 0.8.0.

**Cost.** On a table of both CDX and CDXJ lines, `fl` or a negated filter with a field that only CDXJ can have now gets a 400, as a plain filter did. `method` and `requestBody` are exempt.
