# A file that was missing at a node's start is not taken back

Found by independent testing of 0.6.0, by a model.

**How it showed.** Both copies of a range were gone when their nodes started. One was put back from a backup, and the table stayed unreadable until a restart. No log named the file.

**Cause.** A node listed its folders only at its start.

**The fix.** It lists them every 15 s. A file with a proper name is checked, synced and listed; one that fails is looked at again only when its size or time changes, so a slow copy does no harm.
Set-aside files that have changed are checked then too, and no longer wait for the scrubber's round. With all nodes up, the leader logs each file that none has, as `file_lost`.

**Tests.** The case `missing-file-put-back-not-used`, and `AFileThatWasMissingAtTheStartIsTakenOnceItIsWhole`.

**Cost.** The listing. It was not timed.
