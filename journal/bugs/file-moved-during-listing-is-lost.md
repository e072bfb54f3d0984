# A file that is moved during a listing is lost

Found by a tester, a model.

**How it showed.** A file that was moved from `incoming/` to `done/` during the listing was in neither, and the job committed without its keys: with `--shared` (2 of 2), `--local` and `load`.

**Cause.** `list_input` took one walk as it came. Other nodes saw the file, but `find_late_arrivals` took it for a late arrival, since the rename set its ctime.

**Fix.** The first listing walks until two walks agree in their files and in the times of all folders that they read. No folder has then changed between its two reads, so the files are those of one moment.
That also covers a name which vanishes between `readdir` and `stat`. A folder that vanishes just before it is opened no longer fails the listing.

While files keep arriving, no two walks agree. The fourth of five is then taken, provided that no older file has left between any two. If one has, the job fails and names it, as it would a moment later.

**Rejected.** To walk until two agree, which never ends while a crawler writes. To take the last walk, which may have a moved file under both names. To watch the folders with inotify, which sees nothing of other hosts on NFS.

**Left.** Among steady arrivals, a file that dodges four walks in a row, by a move during each, looks like an arrival. No walk has seen it.

**Tests.** The case `file-moved-during-listing-is-lost`, with the variants `local` and `load`; `src/input/settled_listing_test.cpp`.

**Cost.** A job's first listing takes two walks in place of one, and five while its folders are busy. Lists of paths and patterns without wildcards take one.

[A later fix](object-dodges-every-listing.md) added inotify for what was left, where the kernel reports the moves.
