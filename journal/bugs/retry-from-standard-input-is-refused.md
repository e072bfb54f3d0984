# A retry with the same lines is refused if they come another way

Found by later testing, by a model.

**How it showed.** `merge --request-id night FILE`, and then the same with `< FILE`, gave "had other input; use another id". That advice merges the keys twice.

**Cause.** Files were known by their stored bytes, and streams by their lines.

**Fix.** Files are known by their lines too. At first a job that reused files was left out, and a later tester (a model) showed its retry refused. The totals of the base now stand for those files,
or if it dropped lines, they are unpacked and added up. A retry from files tries their stored bytes first, which is what 0.6.0 recorded.

**Tests.** `tests/test_read_once.py`, and the case `retry-of-appended-night-refused`.

**Cost.** A retry may read its files twice. A first try with a request id unpacks the files that it reuses, if headers, removals or takedowns dropped lines of them. Otherwise it reads them once less.
