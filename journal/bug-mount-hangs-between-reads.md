# A mount that hangs between two reads is never noticed

Found by a tester, a model, that tried the fixes.

**How it showed.** If a mount with many small `--local` files hung in mid-job, about one job in nine never ended.

**Cause.** `statfs` and `fstatfs` were not marked as calls that can hang.

**Fix.** They are, and so are the calls that sample a listing. That cost nothing that could be seen.

**What is left.** The tester read more unmarked calls, in `file_list.cpp`, `listing.cpp`, `late_arrivals.cpp`, `file_history.cpp`, `path_list.cpp`, `file_status.cpp` and `read_ahead.cpp`. One mark around each whole step would cover them.

**Test.** The case `mount-hangs-between-reads`.
