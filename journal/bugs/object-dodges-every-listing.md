# An object that was moved past each listing was lost

Left by [an earlier fix](file-moved-during-listing-is-lost.md), whose author, a model, argued that no fix exists. That holds only for some long listings.

**How it showed.** An object was moved to and fro between `todo/` and `done/`, and left each just before it was listed. The job exited 0 without its keys.

**Cause.** A pattern such as `in/*/*` was listed one prefix at a time, although S3 can list all levels in one request.

**Fix, in S3.** It lists all levels under the pattern's fixed start at once, page by page, and matches them against the pattern. Only if the objects that do not match outnumber the others by 2,000 does it walk one prefix at a time.
A first fix read one page only. Its author took that for the limit, and another model showed that a second page can have both places too.

**Fix, for files.** If two walks do not show still folders, the node watches those folders with inotify during the later walks. What was there when the watch began, [moves to a matching name](short-lived-folder-fails-job.md), and is not in the chosen walk fails the job by name. Names that the pattern skips, and names that came since, do not count, so arrivals fail nothing.
Two walks also prove nothing if a folder's time is from the tick in which they began, since moves may then leave it as it is. A third, watched walk settles that.

**Rejected.** To refuse whenever listings disagree: in these cases they all agree. To refuse whenever folders' times change: so they do with each arrival.

**Still open, as losses.** This entry first said that no fix is possible whenever the two places are in different requests. Another model showed that to be too wide.
After 2,000 skipped objects it is the program's own walk that parts two neighbours which one page would show. And objects between the places that share a part of their names, such as `others/`, fold into one entry if that is the delimiter, so one request could cover both. No fix was tried for either.

**No fix is possible if no request can cover both places,** in a bucket without versions.
Take any run of a job on input without the object, which commits. Now add the object, and before each request move it to a place that this request does not cover. Every answer is the same as before, so the job commits again, without it. That takes 1,000 entries between the places, whatever the delimiter. No case sets that up.
A prefix has no time that would show the moves. A folder has, so if another host moves a file on a network mount, the answers are not those without the file. They are those of hidden files that come and go, which the manual asks writers to make. Taking the requests in a random order only makes the moves less likely to fit.
The same is left where inotify has no watch or queue to spare, since a refusal there would fail jobs for mere arrivals.

**Tests.** `s3/object_dodges_every_listing`, `object_dodges_listing_of_two_pages` and `file_dodges_every_walk` hold, and `settled_listing_test.cpp` has the arrivals. `object_dodges_every_long_listing`, which asserts that its object moved, and `object_dodges_every_page` are marked as losses. `s3_object_moved_during_listing_is_lost` has 2,000 skipped objects, since its trigger waits for a walk.

**Cost.** Not timed. A listing that ends in a walk first reads two pages or more in vain; others make fewer requests. Busy folders cost one watch, whose end takes some 15 ms.
