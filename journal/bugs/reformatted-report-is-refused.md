# A report that was reformatted stopped the next night

**Found by** a tester, a model. Once a script had put the report on one line or sorted its fields, the next `submit --report` exited 2.

**Cause.** A report was [known by its first twelve bytes](report-empties-input.md). That also emptied a log which merely began with a report.

**Fix.** The file is parsed. It is a report if it is one JSON object with `job`, `table`, `state` and `total_bytes`, or the start of one in our own layout, as a full disk leaves it.

**Test.** `tests/test_report_file.py`.
