# Any cluster command rewrote relative paths

**How it showed.** Found by independent testing of 0.6.0 (a model). With `"dir": "data/n1"` in the file, `cluster sync` from the operator's copy gave every host a folder under that copy.
After a restart the cluster served an empty catalogue.

**Cause.** Paths were resolved when the file was read, and saved resolved. The same held for the roots and for `secrets`.

**Fix.** Each path remembers whether it was written as a relative one, and is saved so. A new node or etcd member follows the node that it is modelled on.
One set of all relative paths would not do for data folders: two hosts may spell one place in both ways.

**Tests.** The case `membership/relative-paths`, and the first test of `tests/test_cluster_file.py`.

**Cost.** None. `./a` is saved as `a`.
