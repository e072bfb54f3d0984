# A job that was open during an upgrade lost a file

Found by a tester, a model, in release 0.8.0.

**How it showed.** Release 0.6.0 or 0.7.0 had sorted some shares of 14 shared gzip files when the nodes were stopped. Under 0.8.0 the job committed without one file, or with one twice.

**Cause.** Since 0.8.0, a border between shares moves to the end of a compressed file. An older job was to keep its borders, and was known by a listing without `holders`. But the new leader lists such a job again, which gives it holders. So the finished sorts had one set of borders, and the rest another.

**Fix.** The new listing is only compared with the old one, and gives it holders. All else stays as the old release recorded it, and `even_shares` says which borders it has. That covers `.zst`, `.bgz`, S3 objects and restored clusters, which go the same way. A job of 0.7.0 that 0.8.0 has already listed again cannot be told from one of 0.8.0, so cancel that.

**Test.** `upgrades/upgrade_in_mid_sort_loses_a_file`, with the variants `from_0_7_0` and `doubled`.

**Cost.** One more field in the record of a job's input.
