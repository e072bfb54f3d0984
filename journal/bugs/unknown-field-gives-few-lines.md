# An unknown field, or 14 columns, silently gave too few lines

**Found by** independent testing of 0.6.0, by a model. `collapse=1:4` gave one line of ten.

**Cause.** A field that could not be found counted as empty.

**Fix.** pywb's three layouts with resolved revisits are known (checked against its `cdxobject.py`). A filter or `collapse` that would drop a line for a field that CDX lines never have, or a line that cannot be parsed, gets a 400. `collapse` keeps CDXJ lines that lack its field.

**Test.** `tests/cases/cdx/collapse_by_number_gives_one_line.py`, and `tests/test_cdx_lines.py`.

**Cost.** One malformed line now fails a filtered query that reaches it.

**A tester's try at this fix.** A space in a type made a line pass for one of the new layouts; status, length and offset must now be numbers. `collapse` refused a whole query for one odd line that it would have kept. Renaming wayback's field names while parsing lost a field where a line had both names. Refusing lines with stray spaces was [undone](one-odd-line-fails-filter.md).
