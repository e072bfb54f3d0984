# The working folder's name is read as a pattern

Found by independent testing of 0.6.0, by a model.

**How it showed.** `--shared a.cdx` in `crawl [2]` also read `crawl 2/a.cdx`.

**Cause.** The client put the folder before the pattern as it was.

**Fix.** It escapes the folder's wildcards and `{node}`. The name of a list is no pattern, and stays as it is.

**Tests.** The case `brackets-in-working-folder`; `src/input/awkward_input_test.cpp`.

**Cost.** None.
