# `--report` emptied a file that was no report

A lead of a tester, a model. **It is fixed.**

**How it showed.** `submit t F --report F` emptied F before it read it. Wrong usage emptied whatever `--report` named, such as a log behind `/dev/stdout`.

**Cause.** The fix that keeps last night's verdict from passing for tonight's emptied the file before the words were parsed, whatever it held.

**Fix.** Only a file that holds a report is emptied first. A report that is also a named input, a removal list or standard input is refused.
The next tester got past that with a pattern (the case `report-overwrites-matched-input`), so any other file that is not empty is refused too, unless it is standard output or error.
Letting through whatever began with `{` still overwrote JSON lines (`report-overwrites-json-lines`). A report is now known by its first twelve bytes.

**Test.** `test_a_report_that_is_named_by_mistake_destroys_no_input`, whose four forms failed before. **Cost.** A report that a script has rewritten had to be removed first, until [reports were parsed](reformatted-report-is-refused.md).
