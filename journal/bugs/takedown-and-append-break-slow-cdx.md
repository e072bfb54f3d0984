# A takedown and an append together break off a slow CDX answer

Open. Found by a model that read [the fix for spooled look-ups](spooled-lookup-outlives-takedown.md).

**How it shows.** While a slow client gets a CDX answer of 3 MB, a page of that site that the table lacks is taken down, and another is appended. The stream breaks off, though none of its lines is hidden.

**Cause.** A CDX answer no longer has its keys. So after a takedown within its bounds it is made again, from the current version, and must be the same. By reading, an old takedown that a night has applied counts as new too, once the leader has forgotten the job of the version that was opened.

**What was tried.** Answers of whole keys are now [checked as they leave](old-takedown-breaks-slow-changes.md), and only takedowns within the bounds count. An exact check needs the opened version kept for each slow client, or its keys spooled beside each answer. Neither was built, for lack of time.

**Test.** The case `takedown-and-append-break-slow-cdx`, which is marked.
