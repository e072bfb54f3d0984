# Removing a table from full disks

`rm` is a write to the catalogue, and a new leader must write too. With most keepers' disks full, neither could.

| Option | Result |
|---|---|
| Stop jobs from taking the last megabytes | Not built: other programs fill disks too |
| Preallocate the keeper's log | Not built: a promise, a compaction and a catch-up each need a new file |
| A reserve file beside the log, cut shorter when a write fails | Chosen. It is cut in doubling steps from 8 KiB, since whatever filled the disk takes what is left over |

That was not enough. On a real file system shared with etcd, as `cluster init` sets it up, etcd died of a failed
write to its database during a series of small, failing submits. Its supervisor now allocates 4 MiB past the end of
that file. The case is `rm_works_on_full_disks`. The preloaded library of the other cases could not have shown this,
because etcd writes past it.

etcd still needs new space for a snapshot every 5,000 writes, and for its next log file.

## Partial uploads

A shorter time limit would also end uploads that are only slow. Instead a partial file goes when its connection
closes, or when its sender has sent nothing for 5 s and does not answer a probe.

The first tests of this slowed the links to 1 Mbit/s, to catch an upload under way. Behind the harness's queue of 4 MB
that starved etcd, and the cluster had no leader. The tests now stop the sender with a signal.
