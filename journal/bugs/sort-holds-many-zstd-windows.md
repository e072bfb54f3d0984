# `sort` holds a zstd window for each input

Found by independent testing of 0.6.0, by a model.

**How it showed.** `sort -m -S 64M` on eight files took 528 MiB. A plain `sort` took a window for each thread.

**Cause.** `-m` counted only a cursor's buffer when it chose how many inputs to open. A plain sort's readers were not siblings, so the rule that leaves zstd files to one reader did not apply, and that rule could not look into pipes.

**Fix.** The readers are siblings, and a pipe goes to the first. In a merge, each frame's window is counted as the frame begins. If all but the largest do not fit into `-S`, the rest of another input is packed again into scratch, with a window of 64 KiB.

**Rejected.** Choosing groups by each file's first frame misses pipes, and files whose later frames have larger windows. Turning an input into a run would change a key under the merge that points to it.

**Cost.** Not timed. A plain sort unpacks on one thread from its first zstd file or pipe on. A merge in groups uses one thread for each 180 MiB of `-S`. A merge whose windows do not fit needs scratch, where it took memory.

**Tests.** The case `sort-holds-many-zstd-windows`, and `test_only_one_zstd_window_comes_on_top_of_the_memory`, whose five forms took 93 to 140 MiB of 80 without the fix.
