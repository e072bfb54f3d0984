# A matched CDX line outwaits its takedown

Found by a tester, a model. It is a gap of [an earlier fix](waiting-read-misses-takedown.md).

**How it showed.** Only the first line of a long scan matched its filter. That line was taken down before anything had been sent, and about 8 s later the answer gave it, with status 200.

**Cause.** A bulk read checks a CDX line when it comes to it, so `BulkResponse::check_unkeyed` does nothing. But matched lines wait, in the unsent piece and in the gzip writer, until the piece is full or the scan ends.

**Open. No fix was built,** for lack of time to test one. Failing the answer at any change of the takedowns would break slow answers for keys that they do not have. The likely fix is to keep the stored keys of the unsent lines, and to pass them through the guard as each piece leaves. Sending what has waited for a second would also do, but gives up the length of a short answer, and the status of a later failure.

**Test.** The case `matched-line-outwaits-takedown`, expected to fail.
