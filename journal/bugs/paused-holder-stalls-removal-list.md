# A paused holder of a `--remove` list stalled the job

Found by a tester (a model).

**How it showed.** A follower was paused just after a job with a list was accepted. The job took 66 s, and 5 s without the list. A `merge --remove` stood at "planning" for over 70 s.

**Cause.** Each chunk was asked of its holders in a fixed order, with 30 s for a page, and nothing was remembered from chunk to chunk.

**Fix.** If a page is 2 s late, the other holder is asked too, and the first whole copy counts. A holder that was beaten is asked last for the rest of the list.
Waiting for the leader to give the holder up was not built: it would not help with one that crawls, and origins fetch lists outside any task that the leader could tell.

**Test.** The cases `paused-holder-stalls-removal-list` and `paused-holder-stalls-planning`, whose jobs now took 5 and 7 s. With the holder cut off the first took 7 s, and with its link at 100 kbit/s 17 s, in one run each.

**Cost.** Where every page takes over 2 s, chunks travel twice. The second counts as repeated `load` bytes. A list that goes by range is fetched range by range, so a holder that crawls costs each range 2 s.
