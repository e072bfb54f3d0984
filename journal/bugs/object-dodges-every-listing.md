# An object that was moved past each listing was lost

Left by [an earlier fix](file-moved-during-listing-is-lost.md), whose author, a model, argued that no fix exists. That holds only for long listings.

**How it showed.** An object was moved to and fro between `todo/` and `done/`, and left each just before it was listed. The job exited 0 without its keys.

**Cause.** A pattern such as `in/*/*` was listed one prefix at a time, although S3 can list all levels in one request.

**Fix.** It first asks for one page of all levels under the pattern's fixed start. If that is the whole listing, it is matched against the pattern, and no walk is made.

**No fix is possible beyond one page,** which has 1,000 objects, or for folders of files. No request then shows both places at once.
Take any run of a job on input without the object, which commits. Now add the object, and before each request move it to a place that this request does not cover. Every answer is the same as before, so the job commits again, without it.
A prefix has no time that would show the moves. A folder has, but hidden files that come and go give the same times, and the manual asks writers to make those. A job that refused here would refuse every such input. Taking the requests in a random order only makes the moves less likely to fit.

**The gap in that proof.** Another model found that it holds only where no request can show both places, and nothing reports moves. In the marked case all 1,000 other objects sort first, so the second page of a listing of all levels shows both; and on a local file system, inotify names each file that is moved. The fixes left to try are to read on in that listing, and to watch local folders during a walk.

**Tests.** `connectors/object_dodges_every_listing` holds. `connectors/object_dodges_every_long_listing` has 1,000 more objects, and is marked. `s3_object_moved_during_listing_is_lost` got those too, since its trigger waits for a walk.

**Cost.** A longer listing makes two more requests. A short one makes fewer.
