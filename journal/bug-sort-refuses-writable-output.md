# `sort -o` refuses some writable files

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** It exits 2 where GNU sort works: after `sudo -u` under a folder that may not be searched, on a bind-mounted file, and on another's file in a sticky folder.

**Cause.** `OutputFile` makes the path absolute, and `commit` fails when `rename` gives EBUSY or EPERM.

**Test.** The case `sort-refuses-writable-output`, expected to fail.
