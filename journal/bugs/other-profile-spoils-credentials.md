# An unused profile spoilt the credentials file

Found by a tester, a model, in release 0.8.0.

**How it showed.** Nested settings, or `name: value` lines, failed S3 jobs although botocore reads them.

**Cause.** Boost's INI reader knows neither.

**Fix.** A short reader takes only the named profile, skips nested lines and accepts a colon.

**Test.** `s3/other_profile_spoils_credentials`, with `colons`.

**Cost.** None.
