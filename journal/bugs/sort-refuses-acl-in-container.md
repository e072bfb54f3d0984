# `sort -o` fails in a user namespace on a file with an ACL

Found by a later tester, a model, in [this fix](replaced-file-opens-to-its-group.md).

**How it showed.** It exited 2 with "cannot keep the permissions". 0.6.0 sorted the file, and dropped the ACL.

**Cause.** Such a user's id reads as -1, and `write_acl` writes that entry back.

**Fix.** Such entries are left out, and groups and others keep only the rights that those users had, so nobody gains any.

**Test.** The case `sort-refuses-acl-in-container`.

**Cost.** Those users lose what the ACL gave them.
