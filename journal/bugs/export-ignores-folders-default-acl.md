# An export ignored its folder's default ACL

Found by a tester, a model.

**How it showed.** Files that were exported into a folder with a default ACL or a set-group-id bit got neither, so strangers could read them.

**Cause.** They were made in a folder of the draft that inherited from the target's parent.

**Fix.** The draft's folders take the target's access before any file is made. Its cost was not timed.

**Test.** The case `export-ignores-folders-default-acl`, which failed before the fix and holds after it.
