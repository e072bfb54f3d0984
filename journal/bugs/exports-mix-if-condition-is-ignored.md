# Two exports mix if the server ignores `If-None-Match`

Found by independent testing of 0.6.0, by a model.

**How it showed.** One exited 0, and the target had files of two tables.

**Cause.** Any status but 501 was taken as proof of the condition.

**Fix.** The publisher first tries the condition on a note that exists. Unless that is refused with 412, it uses claims, as for a server that has no conditional PUT. It reads the id again before `_SUCCESS`.

**Tests.** The case `s3-race-when-condition-ignored`.

**Cost.** Three more requests an export.
