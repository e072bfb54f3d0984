# A file under a bare mount point failed every shared job

Found by a tester, a model, in release 0.8.0.

**How it showed.** One machine of five had restarted without the mount, and objected to each list.

**Cause.** Any unlisted file was an objection, unless its folder was proved to be older.

**Fix.** A listing says how deep in its path each folder's file system begins. A machine is passed over if it has none of the listed files, and its folder is another inode, on a file system that begins further out. The inode keeps the file server itself, which needs no mount, from being passed over. Most machines must still agree.

**Test.** `input/leftovers_fail_shared_job`.

**Cost.** None.
