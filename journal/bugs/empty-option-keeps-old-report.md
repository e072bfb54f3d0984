# Wrong usage left the last report in place

Found by a tester, a model, that tried the fixes.

**How it showed.** `submit --shared "" --report FILE` exited 2, and FILE still said `committed`.

**Cause.** The file was emptied only after the parser had accepted all options. An unknown option or a missing table did the same.

**Fix.** It is emptied before the words are parsed, unless they ask for help (`src/cli/report_file.cpp`).

**Test.** The case `empty-option-keeps-old-report`.

**Cost.** None.
