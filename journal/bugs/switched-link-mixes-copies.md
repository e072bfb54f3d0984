# A switched link mixed two nights where machines have copies

Left by [an earlier fix](switched-link-commits-two-nights.md), as its author, a model, noted.

**How it showed.** One machine had its own copy of the input, and `current` was switched on the others. The table had 5,000 keys of one night and 1,000 of the next.

**Cause.** A reader with no walk of its own took any file of the listed size and time for its copy, if that had not changed since the listing. The next night's file had not. Only the link had.

**Fix.** Such a file counts as a copy only if no link on the way to it has changed since the listing either.

**Left.** Two folders that are swapped by renaming, with files of equal names, sizes and times. That was [mended later](renamed-folder-mixes-copies.md).

**Test.** `input/switched_link_mixes_copies`.

**Cost.** On copies, such a reader makes one `statx` for each step of a file's path. It was not timed. It also refuses a file behind a link that was made anew with the same target.
