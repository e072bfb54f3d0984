# `rollback` and `DELETE` ignored their body

**Found by** a later tester, a model. `DELETE` with `{"if_version": 99}` removed the table. Of a JSON field that was given twice, only the last counted.

**Cause.** Only the query was checked for unknown parameters.

**Fix.** Changes that take no body refuse any but `{}`, and a field that is given twice is refused.

**Test.** `test_no_field_of_a_change_is_ignored` in `tests/test_conditions.py`.

**Cost.** None.
