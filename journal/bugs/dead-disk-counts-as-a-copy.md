# Files on a dead or unmounted disk count as copies for ever

Found by independent testing of 0.6.0, by a model.

## How it showed

With one node's file system shut down or unmounted, `ls` said `mirrored` for as long as anyone waited, and losing one partner made the table unreadable. A read that met a bad sector did not have its file checked, and merges failed on it.

## Cause

Nothing judged a disk. An error from `open`, other than a missing file, was not damage. An error from a read did not prompt a check. The scrubber's step began by making a folder, and so ended there. All upkeep shared one `try`.

## The fix

- `DiskHealth` reads the folder's `identity` past the cache once a second, on a thread of its own. It only reads, since a full or read-only disk still holds copies.
- After two failures the store *withholds* every file: the leader hears that they are gone, and so neither counts nor deletes them. When the disk is back, each is listed again after a check.
  Setting them aside was rejected, since the leader deletes those once the version is safe.
- A file that cannot be opened twice is damaged, unless the process lacks descriptors or memory. Any disk error in a read prompts a check.
- `cluster status`, `/v1/cluster`, the metric `node_disk_failed` and the status page show it. At first only the command did.
- Every 15 s the folders are listed, and files that have gone are checked at once.

## Tests

The cases `dead-disk-counts-as-copy`, `unmounted-folder-never-noticed` and `bad-sector-not-checked`; `test_the_files_of_a_disk_that_is_away_are_replaced_and_kept`; `store_content_test.cpp`.

## Cost

Two threads, and one small read of the disk each second. A node whose folder was emptied under it stores nothing until it is restarted.
