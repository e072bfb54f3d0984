# A download that was cut off gave keys that were taken down

Left by [the fix for downloads](download-outlives-takedown.md), as its author, a model, noted.

**How it showed.** A `cat` and the holder of its keys were cut off from the other machines, which confirmed a takedown. The `cat` gave the key, and ended with exit 0.

**Cause.** If nobody answered its question within 1.5 s, a read went on by what it had last heard.

**Fix.** It waits for an answer, and fails after 60 s, as it does for a silent holder.

**Test.** The case `cut-off-download-outlives-takedown`.

**Cost.** A long read now stands still whenever a new one could not open its table, as during the election after most keepers restart. Not timed.
