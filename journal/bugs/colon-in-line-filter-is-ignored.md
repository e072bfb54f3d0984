# A filter on the whole line gave nothing if it had a colon

**Found by** a tester (a model). `.*(?:png|jpg).*` gave 200 and no lines on CDXJ, and negated it filtered nothing.

**Cause.** All before the first colon was taken for a field's name, as pywb does, and a CDXJ line may lack any field.

**Fix.** It is a name only if it could not be the start of an expression, a URL or JSON.

**Test.** The case `colon-in-line-filter-is-ignored`, and `tests/test_cdx_lines.py`.

**Cost.** A CDXJ field whose name has such a character cannot be filtered by name.

**Left as it is.** A misspelt name, or `example.org:8080`, is still a field that the CDXJ lines lack. Refusing it would also refuse `method:POST` on a page without a POST.
