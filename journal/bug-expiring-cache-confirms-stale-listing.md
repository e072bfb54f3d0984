# A cache that expires between the votes confirms its stale listing

Found by a tester, a model, in [the second vote](bug-stale-lister-of-busy-input.md).

**How it showed.** The leader's cached listing of S3 expired after the first vote, while an object arrived. The job committed without an object that had been uploaded well before it.

**Cause.** The second vote judged the lister's new view, which agreed with the others. Its first listing was then stored.

**Fix.** If the lister's second view has more files or a newer object than its listing, that listing is dropped. A machine that holds the winning view lists again, and the lister itself only if no other does.

**Left.** By reading, a stale listing still stands if it has as many files as the second view and no older newest object. That takes a cache that expires between the votes, and as many deletions or arrivals as the files that it hid.

**Tests.** The cases `expiring-cache-confirms-stale-listing` and, on files, `expiring-mount-confirms-stale-listing`.

**Cost.** One more listing, and a `listing_overruled` line in the log, if objects or folders arrive between the votes.
