# One file under two paths, or on two nodes, is read twice

Found by independent testing of 0.6.0, by a model.

**How it showed.** `data/*/*.cdx` beside a link `latest` doubled a day's keys. So did `--local '/data/cdx/*'` on a host with two nodes.

**Cause.** Repeats were found by the text of a path, and only within one node's listing.

**Fix.** A listing is sorted by device and inode first, and keeps each file's first name. Size and times must agree too, since some file systems make their inode numbers up.
Hard links are one file. A client's operands are still read as often as they are given, as by `cat`.

With `--local`, each node also sends hashes of some of its inodes: the 16 least, and the least of each pattern. A hash covers the host's boot and the device, unless the file system is a known network one.
If two nodes have the same listing and hashes, the later one reads nothing. If they share only some, the job or load is refused.

Equal listings alone would not do: two hosts may hold different files with the same names, sizes and times, and one's keys would be dropped.

**Later fixes** find [one shared file among many](local-doubles-one-shared-file.md), and [a FUSE mount that two hosts share](local-doubles-on-fuse-mount.md).

**Tests.** The cases `file-named-twice-is-doubled` and `local-doubles-on-shared-host`; `tests/test_read_once.py`; `src/input/one_state_test.cpp`.

**Cost.** A listing is sorted twice, which was not timed. A node's reply has about 130 more bytes.
