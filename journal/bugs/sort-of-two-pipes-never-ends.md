# A sort of two named pipes never ended

Found by a tester, a model, in release 0.8.0.

**How it showed.** `sort --skip-cdx-header` hung if one script filled two pipes in turn.

**Cause.** One thread opened the second pipe under the lock that the first pipe's reader needed for each header.

**Fix.** Headers have a lock of their own. A slow `open` still holds up readers that need their next file, but no longer one that is in mid-file.

**Test.** `sort/sort_of_two_pipes_never_ends`.

**Cost.** None.
