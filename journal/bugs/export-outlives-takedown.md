# An export appeared with keys that were taken down meanwhile

Left by [the fix for downloads](download-outlives-takedown.md), as its author, a model, noted.

**How it showed.** An export was paused after its first parts, and one of their keys was taken down. It then ended with exit 0, and its files had the key. The client's own export did the same with a key that it had already written.

**Cause.** Nodes write parts by the takedowns that the client saw at the start, and nothing looked again.

**Fix.** No file is visible until the last step, so one check there serves both kinds of export (`TableSet::has_newly_hidden_keys`). The client asks for the takedowns afresh, and looks up each new entry in the version that it exports. If one hides a key, the export fails and says to run it again.

To watch in each node would still miss the parts that were finished. To fail on any new takedown would let a steady flow of them starve a long export. Neither was built.

The last step [has a check of its own](stalled-export-outlives-takedown.md). The drafts of a failed export by the nodes stay until the next one to that target.

**Test.** The case `export-outlives-takedown`.

**Cost.** One call before an export appears, which waits for a leader or the keepers, and a look-up for each entry that was added meanwhile. Not timed.
