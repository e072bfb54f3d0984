# Keeping sound copies

## The problem

Release 0.4.0 could destroy a table with no fault at all. Any read that ended in "missing" or "corrupt" had its file set aside, with the deltas on it, and the
leader then deleted what lay in the folders of dropped versions. A check listed a delta's layers and opened them one by one, so a layer that was flattened or renamed
in between was "missing". Both holders flatten at the same moments. 250 merges with `--keep 1` beside two loops of `verify` and a drain reproduced it; 40 did not,
because no pin had lapsed yet.

Locking that one race would have left the others: a read during `publish`, EMFILE at the start, a missing scratch folder, a damaged removal list.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| What keeps a reader's files? | A counted object for each file, as LevelDB's `Version`; or open descriptors | Descriptors. The kernel already counts them, and a `Segment` opens its whole chain under one shared lock. Files are unlinked at once, and their space goes with the last reader |
| Who may call a file damaged? | Whoever meets an error; or one function that looks at the file | `Store::scrub` alone. An error only prompts it. If it finds damage it looks again, past the page cache and with all changes locked out, so no race can be its cause |
| How are the deltas on a damaged file set aside? | Rename each; or derive it | Derived: a delta is listed if all below it is sound. So they return by themselves when their parent does, and a start needs no record |
| When is a file taken back? | When the leader finds no other copy; or whenever it passes | Whenever it passes. A surplus copy is deleted like any other, and the leader needs no new command |
| How is a newer format told from rot in the version? | Trust the version; or the footer's checksum | The checksum, which covers the version. Later formats must keep the footer |

A read error (EIO) on both looks now counts as damage. Before, a copy on a bad sector was never replaced.

**Not done.** Files that 0.4.0 set aside lost their names, so they are not taken back. Deletions are still not synced: a power cut can bring back a deleted delta without
its parent, which is logged as `parent_gone` and deleted again.

## Tests

| Test | Found |
|---|---|
| `tests/test_background_work.py`: all background work with its timers divided by 30 (`PREFIXSORT_HASTE`), and rot on one node | 60 s under the thread sanitizer gave no report. The first try failed an upload: pins lapsed in haste, but were not renewed in haste |
| The same file: both copies of a segment that a later version shares are set aside, and then healed | It fails if the leader clears away set-aside files of dropped versions, as 0.4.0 did |
| `store_failing_calls_test.cpp`: each of over 200 file system calls fails once, with five errors | Nothing |
| The fault checker: a `file_damaged` needs an earlier rot, restore or failed sync on that machine | |

## Memory

Thirty merges that each added a key of 1 MiB took nodes of 64 MiB to between 52 and 67 MiB, and to 149 MiB with `--keep 30` and four readers at the end. The codecs' scratch was suspected.
A heap profile at the peak showed 29 MiB in cursors: each holds one key of every layer, and a range could have 32 deltas, or more while the compactor lagged.

Now a node flattens a new delta at once if its layers' longest keys outgrow a merge's memory. The three kinds of key that I tried then peaked at 32 to 45 MiB. The price falls
only on keys of hundreds of KiB on small nodes: every second such merge rewrites the range.

The scratch was real too. With three jobs, a load and three `verify` at once, a node held 14 zstd contexts (5.9 MiB) and seven workspaces of the text model (8 MiB), one for each thread that had
ever used one. `Borrowed` lends them from a pool, of one for each 32 MiB of `--memory`.
