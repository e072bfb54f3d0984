# An S3 object that is moved during a listing is lost

Found by a tester, a model.

**How it showed.** An object that was copied and then deleted during the listing was in neither prefix, and the job committed without its keys (2 of 2).

**Cause.** The prefixes were walked once. Other nodes saw the copy, but `FileLister::find` dropped it as newer than the newest listed object.

**Fix.** As [for files](file-moved-during-listing-is-lost.md). A prefix has no time, so two walks that find the same objects count as settled. So does a listing of one page that came twice alike.

**Left.** An object that is moved during each of two walks, and missed by both, looks like an arrival.

**Test.** The case `s3-object-moved-during-listing-is-lost`.

**Cost.** The first lister makes twice the requests if the listing has several pages, and five times while objects keep arriving.
