# Loading a dataset again waits for a crawling disk

Found by a tester (a model).

**How it showed.** A second `load` that added one line had not ended after 35 s, and printed nothing, while one disk of five crawled. Loading everything under a new name took 7 to 9 s.

**Cause.** `LoadChecks::require` needed the check of every holder of a kept chunk, and a disk that makes progress is never left out.

**Fix.** Checked copies on two machines are enough. If a chunk's second check has taken twice as long as its first, and 5 s more, the leader has the checked copy sent to a third node, which reads it back.
Skipping the slow holder would have left the dataset on one checked copy.

**Test.** The case `reload-waits-for-crawling-disk`.

**Cost.** The slow node's chunks cross the network once more, as `load`, and have three copies until the surplus is deleted.
