# A place that was named through a link was restored from an old mount

Found by a tester, a model. It came with the check of a root's identity in `restore`, and is in no release.

**How it showed.** If the place was named through a symbolic link or with a doubled slash, `restore` took an old server's backup with exit 0, and served keys that had been taken down since.

**Cause.** The client compared the place's text with the recorded roots, and skipped the check if none matched.

**Fix.** The nodes say which root has the place, as they do for `backup`. `backup list` still shows what the nodes see, with its dates, since that is how an operator finds an old mount.

**Test.** The case `linked-place-restores-old-mount`.

**Cost.** Once any root is recorded, every restore makes one more call to each node.
