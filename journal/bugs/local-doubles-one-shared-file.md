# A file that two nodes share among many of their own is read twice

Left by the fix in [one-file-is-read-twice.md](one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it.

**How it showed.** Each node had 500 files, and two had a link to one more. Four of four jobs committed its key twice.

**Cause.** Nodes compare hashes of only a few of their inodes. A hash of every file does not fit the byte bound.

**Fix.** A node sends up to 256 hashes, by *place*: one device of one host, or the network. If nodes that share a place have more files than that, the first of them lists each
one's patterns itself, checks that it finds what they did, and looks for a file that two of them have. That takes about 100 bytes a node, for any number of files. The job is then refused, and the file is named.

**Rejected.** A hash of every file, or of every folder. To tell whether two sets meet takes bytes in proportion to their size, and nothing pays for those before the sort.

**Nodes with different mounts,** as in containers, cannot list each other's files. At first links were only sampled, which missed a link to what the other node has as a plain file, and a small common folder.
Now each node names *suspects*: up to 128 links, and one file in each of 64 folders. Every node of that place seeks up to 512 of the others' among all of its own files.

**Left.** Among thousands of links on both nodes, one common file can still be missed: the case `containers-double-one-of-many-links` is expected to fail. An exact test of two sets needs bytes in proportion to their size,
and refusing every such job would refuse plain use in containers.
No check can do it for all inputs: to tell whether two sets of n things meet takes a number of bits proportional to n, even with a small chance of error, while n files of one blank line have a D of 0 and so a fixed bound.
A check after the sort, paid from D where that suffices, would cover most real input. It has not been built.

**Tests.** The cases `local-doubles-one-shared-file`, `containers-double-one-linked-file`, `containers-double-one-sided-link` and `containers-double-common-folder`; `tests/test_read_once.py`.

**Cost.** Up to 9 KB a node. Each node looks at each file's status once more. Where nodes share a disk or use a network file system, and one has over 256 files, each lists its own files again, and one lists all of theirs, before the sort. None of that was timed.
