# `sort` of many files passes its memory

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** `sort -S 24M --files0-from` took 48 MiB for 30,000 files and 136 MiB for 100,000. GNU sort takes 17 MiB.

**Cause.** The names are kept as `std::filesystem::path`, in several copies, and not taken from the budget.

**Test.** The case `sort-many-files-pass-memory`, expected to fail.
