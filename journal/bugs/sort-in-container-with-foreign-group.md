# `sort -o` in a container gave a file to `nogroup`

Found by a tester, a model.

**How it showed.** In a rootless container, a file whose group was not mapped went to `nogroup`, with that group's rights. With one mapped id and an ACL, `sort` exited 2.

**Cause.** `stat` gives the overflow id for an unmapped owner or group, and `copy_access` took it for a real one.

**Fix.** In a user namespace, the overflow id counts as one that cannot be kept. Its cost was not timed.

**Test.** The case `sort-in-container-with-foreign-group`, which failed before the fix and holds after it.
