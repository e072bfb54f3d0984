# A matched CDX line outwaits its takedown

Found by a tester, a model. It is a gap of [an earlier fix](waiting-read-misses-takedown.md).

**How it showed.** Only the first line of a long scan matched its filter. That line was taken down before anything had been sent, and about 8 s later the answer gave it, with status 200.

**Cause.** A bulk read checks a CDX line when it comes to it, so `BulkResponse::check_unkeyed` does nothing. But matched lines wait, in the unsent piece and in the gzip writer, until the piece is full or the scan ends.

**Fix.** A bulk answer keeps the stored lines of its unsent piece, and of the one before, since the gzip writer and an XML result hold some back. When the takedowns have changed, those pass the guard again before the piece leaves. If a piece stands for over 1 MiB of lines, as with `fl=timestamp&gzip=true`, any new takedown within the query's bounds fails the answer.

**Options that lost.** Failing at any change would break slow answers for keys that they do not have. Sending what has waited for a second gives up the length of a short answer, and the status of a later failure.

**Test.** The case `matched-line-outwaits-takedown`.
