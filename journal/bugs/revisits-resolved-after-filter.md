# Filters ran before `resolveRevisits`

**Found by** a later tester, a model. `filter==status:200` dropped revisits that the answer shows with status 200.

**Cause.** The order of two steps.

**Fix.** Revisits are resolved first, as in pywb. An original from before the page or resume key is still not seen: reading back to it would make paging through one URL quadratic.

**Test.** `tests/test_cdx_lines.py`.

**Cost.** Lines that a filter drops are parsed too.
