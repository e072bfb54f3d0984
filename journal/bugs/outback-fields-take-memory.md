# Repeated fields passed the memory limit

Found by a tester, a model. **It is fixed.**

**How it showed.** `fl` with `url` 32 times took a node of 64 MiB to 150 MiB.

**Cause.** A row was built whole.

**Fix.** A row is written once it has 64 KiB. The JSON forms have the CDX server's limit on bytes that need escapes.

**Test.** The case `outback-fields-take-memory`, which shows the bug on 0.8.0.

**Cost.** JSON of a line with over 128 KiB of such bytes gets a 400.
