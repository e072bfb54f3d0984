# `sort -o` refuses some writable files

Found by a tester, a model. 0.6.0 has the same code. **Two of its three forms are open.**

**How it showed.** It exits 2 where GNU sort works: after `sudo -u` under a folder that may not be searched, on a bind-mounted file, and on another's file in a sticky folder.

**Cause.** `OutputFile` made the path absolute, and `commit` fails when `rename` gives EBUSY or EPERM.

**Fix.** The path stays relative.

**Left.** The other two files can only be overwritten in place, and a kill during that spoils them. `-o` promises that a kill leaves the old file untouched, so it still refuses, at the end of the sort.
The message now names the cause, and `-o /dev/fd/3 3<>FILE` for a user who accepts the risk.

**No fix is possible.** Such a file can change only by writes to it, and Linux has no call that replaces all of a file's bytes at once on every file system. After the first write and before the last, a kill leaves it neither old nor new.
So a program either refuses or breaks that promise, and with `-o f f` the broken file would be the only copy of the input. A second model checked this.

**Tests.** The case `sort-refuses-writable-output`; `sort-refuses-unrenamable-output` is expected to fail.
