# A drain counted a node's files, in place of asking whether all data was safe

**How it showed.** Found by independent testing of 0.6.0 (a model). A node that had started without its disk was drained at once, while the table was unreadable. After a restore from a backup, a drain never ended.

**Cause.** For a node that was up, the drain waited only for it to list no file. A node without its disk lists none, and files of a job that the catalogue does not know are kept on purpose.

**Fix.** Up or down, the drain ends only when one list from the leader shows every kept version, dataset and open job's input safe without the node. It fails if some cannot be read. A node that is up must also
have given up the files that the catalogue knows. The others stay, and the drain says so.

**Tests.** The cases `membership/drain-empty-disk` and `membership/drain-never-ends`.

**Cost.** The drain of a node that is up now also waits for other nodes' repairs, and fails if anything stays unreadable for twice the silence limit. `TableList` and `NodeStatus` have new fields.
