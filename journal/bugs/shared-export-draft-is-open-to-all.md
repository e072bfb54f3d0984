# The draft of a shared export was open to all

Found by a tester, a model.

**How it showed.** `export --shared` into a folder of mode 0700 kept all keys in a world-readable draft beside it, for good if it was interrupted.

**Cause.** The draft was made with the node's umask, and took the target's access only as it was published.

**Fix.** The folders that hold keys take it at the start. Its cost was not timed.

**Test.** The case `shared-export-draft-is-open-to-all`, which failed before the fix and holds after it.
