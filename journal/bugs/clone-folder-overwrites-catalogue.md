# One folder of a cluster that was made from a backup replaced the original's catalogue

**How it showed.** Found by a later tester (a model). A second cluster was restored from a backup on other hosts. One of its folders was mounted on a node of the first, and a commit and a takedown were gone.

**Cause.** The copy keeps the founding, and its restore leaves a gap in the epochs, so its records looked newer.

**Fix.** A keeper says when its host has served the founding but never stored the last gap of its records. If neither etcd nor another keeper has that gap, and it passes over a sound keeper's writes, a new leader counts the folder as an emptied disk. Its records and files go to `later-records/`. A new founding for the copy was considered, but a restore cannot tell a copy from a move.

**Since then.** This check missed clones made from snapshots, and gave way to [one for all forks](abandoned-history-undoes-restored-cluster.md).

**Tests.** `tests/cases/catalogue/clone_folder_overwrites_catalogue.py`.

**Cost.** One more field in a keeper's answer.
