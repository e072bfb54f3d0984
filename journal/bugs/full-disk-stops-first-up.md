# A full disk stopped the first `cluster up` after 0.6.0

Found by a tester, a model.

**How it showed.** On a full disk, `cluster up` failed on a pid file if 0.6.0 had stopped the cluster. So `rm` could not free any space.

**Cause.** Later releases write a pid file over the last one's block. Release 0.6.0 deleted its files, and left none.

**Fix.** If the disk refuses a pid file, the write draws on a keeper's reserve, which is there for `rm`. By reading, that also covers a file system that copies on write; none was tried.

**Test.** The case `full-disk-stops-first-up`.

**Cost.** None.
