# A file that is moved during a listing is lost

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** A file that was moved from `incoming/` to `done/` during the listing was in neither, and the job committed without its keys: with `--shared` (2 of 2), `--local` and `load`.

**Cause.** `list_input` takes one walk as it comes. Other nodes see the file, but `find_late_arrivals` takes it for a late arrival, since the rename set its ctime.

**Test.** The case `file-moved-during-listing-is-lost`, expected to fail.
