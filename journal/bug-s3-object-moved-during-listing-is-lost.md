# An S3 object that is moved during a listing is lost

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** An object that was copied and then deleted during the listing was in neither prefix, and the job committed without its keys (2 of 2).

**Cause.** The prefixes are walked once. Other nodes see the copy, but `FileLister::find` drops it as newer than the newest listed object.

**Test.** The case `s3-object-moved-during-listing-is-lost`, expected to fail.
