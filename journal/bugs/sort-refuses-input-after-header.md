# `{ read header; sort; } < FILE` was refused

**Found by** independent testing of 0.6.0, by a model. With over 4 MiB and no last LF, `sort` said that its input had changed.

**Cause.** A position that counts from where reading began was compared with the whole file's size.

**Fix.** The source makes that comparison itself. `sort` also leaves standard input at its end, so that a following `cat` prints nothing.

**Test.** `tests/cases/sort/sort_stdin_after_header_refused.py`, and `tests/test_sort_files.py`.

**Cost.** None.
