# `sort` of many files passes its memory

Found by a tester, a model.

**How it showed.** `sort -S 24M --files0-from` took 48 MiB for 30,000 files and 136 MiB for 100,000. GNU sort takes 17 MiB.

**Cause.** The names were kept as `std::filesystem::path`, in several copies, and not taken from the budget.

**Fix.** `FileNames` keeps them once, in a spill buffer with up to 1/32 of `-S`. The 100,000 files now take 10 MiB.
That left 29 MiB for 30,000 names on the command line and one large file, so the parser's copies are freed, and the rest is taken from the budget.

**Test.** The case `sort-many-files-pass-memory`.

**Cost.** A long list needs the scratch folder, even if its files are small.
