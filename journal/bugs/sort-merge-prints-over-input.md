# `sort -m` spoils an input that it prints to

Found by a model, and listed among the known issues without a test.

**How it showed.** `sort -m a b 1<> b` overwrote lines of a large `b` before it had read them. With `>> b` it read its own output.

**Cause.** A merge in one pass prints as it reads, and only `-o` was compared with the inputs.

**Fix.** If standard output is one of the inputs, the merge goes through scratch runs, as one of many files does.

**Test.** `test_a_merge_may_print_over_an_input` in `tests/test_sort_files.py`.

**Cost.** Scratch for the whole input, in that use only.
