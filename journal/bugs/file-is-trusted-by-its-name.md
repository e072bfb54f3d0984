# A stored file is trusted by its name

Found by independent testing of 0.6.0, by a model.

## How it showed

Two segments that had swapped names on one node were served: bounded reads missed keys and exited 0. A merge committed a table out of order. A wrong backup was taken back and copied. A chunk cut between two frames passed every check.

## Cause

A check compared a file only with its own checksums. Nobody compared what it held with what the catalogue said.

## The fix

| What | Is held to | By |
|---|---|---|
| A segment or recovery file | The manifest's digest; before the commit, that of the attempt's first file | The leader, as it is listed. A wrong one never enters the index, and its node is told to set it aside |
| The same, before the leader has seen it | The digest that each read names | The node |
| The same, swapped under a running node | The digest that it was listed with | The node, at each opening |
| A layer | The count of keys that its delta implies, and the parent's digest. Deltas of 0.6.0 and before lack that, so their keys are added up once after each start, before the first read or check | The node |
| A source | The name inside it, and the size and [digest](wrong-run-of-same-size.md) of its runs | The node |
| A chunk | The dataset's digest | The leader, once a check has unpacked it; the sender, before a repair's copy |

Writing each file's name into it was considered. It does nothing for stored files, which need the catalogue's word in any case, so it would have been a second mechanism.

**What is left.** A chunk that was wrong before its node started counts until it is checked, sorted or copied, like any rot.

## Tests

The cases `wrong-file-is-served`, `swapped-files-commit-out-of-order` and `chunk-cut-between-frames`; `store_content_test.cpp`; `test_a_chunk_under_anothers_name_is_replaced_and_not_copied`; `test_a_read_soon_leaves_a_wrong_file_that_is_shorter`, since such a read had waited 47 s.

## Cost

Nine bytes in each read's request and each delta's metadata. Sixteen bytes of the leader's memory for each range of each kept version. A chunk is unpacked when it is checked or repaired. A mirror reads a segment's metadata a few more times. The first read of an old delta on a layer waits for a pass over its range. Nothing was timed.
