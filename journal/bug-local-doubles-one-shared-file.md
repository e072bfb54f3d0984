# A file that two nodes share among many of their own is read twice

Left by the fix in [bug-one-file-is-read-twice.md](bug-one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it.

**How it showed.** Each node had 500 files, and two had a link to one more. Four of four jobs committed its key twice.

**Cause.** Nodes compare hashes of only a few of their inodes. A hash of every file does not fit the byte bound.

**Fix.** A node sends up to 256 hashes, by *place*: one device of one host, or the network. If nodes that share a place have more files than that, the first of them lists each
one's patterns itself, checks that it finds what they did, and looks for a file that two of them have. That takes about 100 bytes a node, for any number of files. The job is then refused, and the file is named.

**Rejected.** A hash of every file, or of every folder. To tell whether two sets meet takes bytes in proportion to their size, and nothing pays for those before the sort.

**Left.** If a node with over 256 files has mounts that the first cannot see, as in a container of its own, only the samples are compared. They find all that one pattern matches, but can miss a stray link.

**Tests.** The case `local-doubles-one-shared-file`; `tests/test_read_once.py`.

**Cost.** Up to 2.5 KB a node. Where nodes share a disk or use a network file system, and one has over 256 files, one node lists all their files again before the sort. Neither was timed.
