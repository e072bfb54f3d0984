# Loading a dataset again waits for a crawling disk

Found by a tester (a model). It is open.

**How it showed.** A second `load` that added one line had not ended after 35 s, and printed nothing, while one disk of five crawled. Loading everything under a new name took 7 to 9 s.

**Cause.** `LoadChecks::require` needs the check of every holder of a kept chunk, and a disk that makes progress is never left out. The checks of a later night's base, and those before surplus copies go, use the same `CopyChecks`.

**What a fix needs.** Skipping the slow holder is not enough, since the dataset would then rest on one checked copy. The chunk must be copied from its checked holder to a third node, or be sent again.

**Test.** The case `reload-waits-for-crawling-disk`.
