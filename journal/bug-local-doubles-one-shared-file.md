# A file that two nodes share among many of their own is read twice

Left by the fix in [bug-one-file-is-read-twice.md](bug-one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it.

**How it showed.** Each node had 500 files, and two had a link to one more. Four of four jobs committed its key twice.

**Cause.** Nodes compare hashes of only a few of their inodes. A hash of every file does not fit the byte bound.

**Fix.** A node sends up to 256 hashes, by *place*: one device of one host, or the network. If nodes that share a place have more files than that, the first of them lists each
one's patterns itself, checks that it finds what they did, and looks for a file that two of them have. That takes about 100 bytes a node, for any number of files. The job is then refused, and the file is named.

**Rejected.** A hash of every file, or of every folder. To tell whether two sets meet takes bytes in proportion to their size, and nothing pays for those before the sort.

**Left.** If a node with over 256 files has mounts that the first cannot see, as in a container of its own, only the samples are compared. They find all that one pattern matches. Up to 64 hard and symbolic links are sampled too, which finds a file that is a link on both nodes.
A symbolic link to what the other node has as a plain file can be missed: the case `containers-double-one-sided-link` is expected to fail.

**Tests.** The cases `local-doubles-one-shared-file` and `containers-double-one-linked-file`; `tests/test_read_once.py`.

**Cost.** Up to 3 KB a node. A node with over 256 files looks at each one's status once more. Where nodes share a disk or use a network file system, and one has over 256 files, one node lists all their files again before the sort. None of that was timed.
