# Filters tested other values than were answered

Found by a tester, a model. **It is fixed.**

**How it showed.** `filter=!status:0` kept the lines shown with status 0.

**Cause.** Filters and `collapse` saw the stored text, and the answer was worded afterwards.

**Fix.** On `/outback`, the fields that they name are worded first, by the same function.

**Test.** The case `outback-filter-misses-shown-values`, which shows the bug on 0.8.0.

**Cost.** Those fields are worded for every line that is read.
