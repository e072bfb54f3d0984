# A filter on the whole line gave nothing if it had a colon

**Found by** a tester (a model). `.*(?:png|jpg).*` gave 200 and no lines on CDXJ, and negated it filtered nothing.

**Cause.** All before the first colon was taken for a field's name, as pywb does, and a CDXJ line may lack any field.

**Fix.** It is a name only if it could not be the start of an expression, a URL or JSON.

**Test.** The case `colon-in-line-filter-is-ignored`, and `tests/test_cdx_lines.py`.

**Cost.** A CDXJ field whose name has such a character cannot be filtered by name.

**Misspelt names and ports.** A CDXJ line may lack any field, so refusing every unknown name would also refuse `method:POST` on a page without a POST. A name is now refused only if the line lacks it and has a usual field that differs by case, by the order of its letters, or by one that is left out or doubled.
A name with a dot, as in `example.org:8080`, filters the whole line unless the line has that field. Any other name is still a field that the line lacks, as in pywb.
