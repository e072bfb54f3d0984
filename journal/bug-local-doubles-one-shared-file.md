# A file that two nodes share among many of their own is read twice

Left by the fix in [bug-one-file-is-read-twice.md](bug-one-file-is-read-twice.md), as its author, a model, noted. A later tester, a model, showed it. **It is open.**

**How it showed.** Each node had 500 files, and two had a link to one more. Four of four jobs committed its key twice.

**Likely cause.** Nodes compare hashes of only a few of their inodes. A hash of every file does not fit the byte bound.

**Test.** The case `local-doubles-one-shared-file`, which is expected to fail.
