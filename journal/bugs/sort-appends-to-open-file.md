# `sort -o /dev/fd/N` appended

**Found by** independent testing of 0.6.0, by a model. Sorting such a file in place left its lines twice.

**Cause.** A link in `/proc` was taken for a pipe or device, and opened for appending.

**Fix.** Such a file cannot be replaced by a rename, so it is emptied at the first write, when a sort has read all of its input. A merge whose output is one of its inputs goes through scratch runs first.
The kernel now also resolves the path before the links are followed by hand, so `protected_symlinks` applies. That was a lead, and has no test.

**Test.** `tests/cases/sort/sort_dev_fd_output_doubles.py`, and `tests/test_sort_files.py`.

**Cost.** `-o /dev/stdout >> FILE` emptied FILE, as GNU sort does, until [streams got one rule](report-erases-log.md).

**A tester's try at this fix.** Emptying the file at the first write lost the input if a later write failed. The output now goes to scratch and is copied over the file at the end, after its room has been taken, which also replaced the detour for merges. A kill during that copy still spoils the file, and scratch needs room for the output (`test_a_failed_write_leaves_an_open_file_as_it_was`).
