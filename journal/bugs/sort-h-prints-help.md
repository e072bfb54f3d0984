# `sort -h` printed the help as its output

**Found by** a later tester, a model. It exited with 0, and `sort -ch` passed any file.

**Cause.** The command inherited CLI11's `-h`, which in GNU sort is an ordering.

**Fix.** `sort` has only `--help`.

**Test.** `test_the_human_ordering_is_refused` in `tests/test_sort_files.py`.

**Cost.** None.
