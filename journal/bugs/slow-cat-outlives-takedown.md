# A slow `cat` gave keys that were taken down long before

Found by a model that tested [the fix for downloads](download-outlives-takedown.md).

**How it showed.** A reader paused 2 MiB before the end. The last key was taken down, and five seconds later it came, with exit 0.

**Cause.** Keys were checked as they were decoded. Up to 12 threads then held 8 MiB each for as long as the output blocked.

**Fix.** The check has moved from the cursors to where lines leave: `cat`, `diff`, exports and HTTP pass 64 KiB at a time through the guard just before they write it. Lines are searched only once takedowns have changed.

**Test.** The case `slow-cat-outlives-takedown`.

**Cost.** A long `cat` writes 64 KiB at a time in place of megabytes. After a change of takedowns, one thread searches all its lines. Not timed.
