# `?` leaves out names that are not ASCII

Found by later testing, by a model.

**How it showed.** `cdx-?.txt` did not match `cdx-é.txt`, and the job committed without it.

**Cause.** `fnmatch` ran in the C locale.

**Fix.** Such names are matched in C.UTF-8 on every node, so that all list the same files. Names that are not UTF-8 are matched by bytes.

**Tests.** `src/input/awkward_input_test.cpp`.

**Cost.** None.
