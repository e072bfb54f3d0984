# A leader that was only late cleared a version away under its reader

**How it showed.** On overloaded machines, `test_a_load_and_a_reader_outlive_a_change_of_leader` once got a part of a replaced version, and `append_cut_off` got a 404 for a table that existed.
The first run did not record how `cat` ended. Forced into the order below, it exits 1 and says why.

**Cause.** A keeper [opens a table](../read-leases.md#with-no-leader) for a client that has not reached the leader within 30 ms. It pinned nothing, since a new leader gives all readers time. But the leader may only be late, and then
heard of the reader at its first renewal, 5 s on. A version that was dropped before that went at once. The change of leader in those tests was a wrong lead.

**Fix.** The keeper already has a quorum vouch for its records. That poll now names the versions, and each keeper passes them on with its answer to the next visible write. The two quorums share a keeper, so the leader pins a version before it can clear it away.

A reader that is out of the leader's reach for 30 s can still lose its version. Over HTTP it then begins again if it has sent nothing, and otherwise breaks off. It never gets 404.

**Rejected, by argument.** A pin sent at once can lose the race against the very commit that made the leader late. Keeping every dropped version for 30 s would keep 300 under ten appends a second.

**Test.** `tests/test_readers_keep_versions.py`. Both of its tests failed before.

**Cost.** About 16 bytes a keeper, in the answers to one write, for each version that was so opened.

**A second fix, for restarts.** A keeper forgets these notes when it restarts. On four machines the leader refused calls while `cat` began, `cat` was paused, the other three nodes were restarted in turn, and the table was replaced. `cat` then exited 1 after a right prefix.

Pinning every version at each restart had been rejected, since it would hold all removed tables on the disks. The leader now does so only if the keepers that have its last write, and have not restarted for 30 s, are no write quorum. So one restart alone costs nothing. After several, the versions that are stored at that moment stay for up to 30 s, and later ones are not held. The test is the case `late-leader-clears-opened-version`, which replaces an expected failure in `read_lease_test.cpp`.

A review found that a keeper also forgot the notes that it took while a write had been unsettled for over 10 s. It now keeps those for the next write.
