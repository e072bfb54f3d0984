# A file that is rewritten during an upload or a load commits as a blend

Found by independent testing of 0.6.0, by a model.

**How it showed.** `crawler > keys` ran during `submit TABLE keys` or `load --local`. The command exited 0, with old keys, new keys and one torn key.

**Cause.** Only a node's sort looked at its files again after reading. Each other reader had to remember to, and none did.

**Fix.** An `InputFile` can be bound to one state: size, mtime and ctime. Whatever reads it to the end of its piece, for lines or for a digest, compares them again.
A client binds all its files when it starts, so the digest of `--request-id`, the search for known files and the upload see the same bytes. Lists of keys, paths and hosts are bound when opened.
A file that is under 10 ms old is read only after that time, since a write in the same tick of the clock would leave its times alone.
`sort` is left as GNU sort is: it reads a file that grows.

**Tests.** The cases `load-local-commits-blend` and `client-file-rewritten-mid-upload`; `src/input/one_state_test.cpp`.

**Cost.** One more `statx` a piece, which on NFS is a round trip. A client waits for the dirty pages of a file that another user owns, or that is open for writing. Neither was timed.
