# An old job's error showed a listed key to the read-only token

Left by the fix that keeps takedowns from that token, as its author, a model, noted.

**How it showed.** After an upgrade from 0.7.0, `GET /v1/jobs` quoted a key of a `--remove` list that had the wrong line ends.

**Cause.** Only new errors had stopped quoting keys. Stored ones were shown as they were.

**Fix.** The two old messages lose their quotation where a job becomes JSON, which is the only form in which HTTP gives it.

**Test.** `upgrades/old_job_error_quotes_key`.

**Cost.** None.
