# An unchecked list of paths was not counted

Found by a tester, a model, in release 0.8.0.

**How it showed.** A flipped bit in a `--shared-list` with a KMS key dropped a file, with no warning and `unchecked_objects: 0`.

**Cause.** Nobody asked whether the list had been checked.

**Fix.** The listing counts such lists, and the source with the first share adds them to its own count, so the job warns as for any such object. The damage itself cannot be seen without a hash. An export's notes are still read without that count; the server refuses a damaged upload id or ETag.

**Test.** `input/unchecked_path_list_not_counted`.

**Cost.** None.
