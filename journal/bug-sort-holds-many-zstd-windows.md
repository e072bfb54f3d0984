# `sort` holds a zstd window for each input

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** `sort -m -S 64M` on eight files took 528 MiB.

**Likely cause.** Only a cursor's buffer counts when it chooses how many inputs to open.

**Test.** The case `sort-holds-many-zstd-windows`, expected to fail.
