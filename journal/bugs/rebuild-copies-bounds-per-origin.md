# A rebuild held its range's bounds once for each origin

**Found by** independent testing of 0.6.0, by a model.

**How it showed.** Among 100 nodes of 64 MiB, with keys that share 280,000 bytes, those that rebuilt a lost range peaked at 79 to 85 MiB.

**Cause.** `RemoteSlices` merged the opening, with both bounds, into the request for every origin at once, and kept them all. The windows of a later night did the same.

**Fix.** An attempt keeps one opening, and adds it to a request as that leaves. No more requests leave while a MiB of openings is under way.

**Test.** The case `jobs/rebuild-copies-bounds-per-origin`.

**Cost.** With bounds of hundreds of kilobytes, a range asks only a few origins at a time.
