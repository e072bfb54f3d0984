# `sort -o` refuses some writable files

Found by a tester, a model. 0.6.0 has the same code. **Two of its three forms are open.**

**How it showed.** It exits 2 where GNU sort works: after `sudo -u` under a folder that may not be searched, on a bind-mounted file, and on another's file in a sticky folder.

**Cause.** `OutputFile` made the path absolute, and `commit` fails when `rename` gives EBUSY or EPERM.

**Fix.** The path stays relative.

**Left.** The other two files can only be overwritten in place, and a kill during that spoils them. `-o` promises that a kill leaves the old file untouched, so it still refuses, at the end of the sort.
The message now names the cause, and `-o /dev/fd/3 3<>FILE` for a user who accepts the risk.

**Tests.** The case `sort-refuses-writable-output`; `sort-refuses-unrenamable-output` is expected to fail.
