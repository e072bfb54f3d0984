# A cache that expires between the votes confirms its stale listing

Found by a tester, a model, in [the second vote](stale-lister-of-busy-input.md).

**How it showed.** The leader's cached listing of S3 expired after the first vote, while an object arrived. The job committed without an object that had been uploaded well before it.

**Cause.** The second vote judged the lister's new view, which agreed with the others. Its first listing was then stored.

**Fix.** A listing stands only if the lister's second view has its very fingerprint. Otherwise a machine that holds the winning view lists again, and the lister itself only if no other does.

**Failed attempt.** Dropping it only if the second view had more files or a newer object. The next tester hid the missing files behind arrivals, which committed short, and behind deletions, which failed the job.

**Tests.** The cases `expiring-cache-confirms-stale-listing` and, on files, `expiring-mount-confirms-stale-listing`. For the attempt, `arrivals-hide-expired-stale-listing` and `expiring-view-of-rolling-input-fails-job`.

**Cost.** One more listing, and a `listing_overruled` line in the log, if input arrives during the listing or between the votes.
