# Slips that nothing would have caught

Found by reading, by a model. No run showed any of them.

**How it showed.** A review listed rules that the code relied on and never checked, so that one wrong line elsewhere would have lost keys in silence.

**Cause.** Each was true by construction.

**Fix.** Each is now a refusal.

| Rule | Checked by |
|---|---|
| A merged delta has the keys of those that it replaces | `check_merged`, before they are deleted. At up to four of its edits and its last key, both must take the key from the same place. It reads nothing of the whole file below |
| An append removes nothing | Its base must be the current version, even if it makes the table, and `check_append` adds the current version's keys to the posts' |
| A manifest adds up through its layers, and names other jobs' segments only if the job has a base | `check_layer`, before the commit |
| Every record can be read back | The leader parses it, as the next leader would, before it is written. Since no field is a `string` any more, only a packed record's size could fail that |
| Every kept version has its manifest, and every manifest its layers | `Records::check_manifests`, on each write |

The review also proposed that the scrubber decode each stack of deltas. That was not built: its pace is set by the disk, and decoding takes the cores. A rewrite of a range does add up all of its keys.

**Test.** `AMergedDeltaWithTheRightCountsButOtherKeysIsRefused`, `Tally.AnAppendRemovesNothing`, `manifests_test.cpp` and `records_test.cpp`. Each feeds a slip to its check. The seeded chains of nights pass every merge through `check_merged`.

**Cost.** A few seeks for each merge of deltas, two passes over the manifest for each commit, and a parse of each record that is written. None was timed.
