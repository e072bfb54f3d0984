# A busy URL's revisit took a later original

Found by a tester, a model.

**How it showed.** If one URL had over 1 MiB of captures with different digests, `resolveRevisits` could give a revisit the status, type and `orig.*` of a later capture with its digest instead of the first, and pages could disagree with the whole answer. One such query on 60,000 lines also took 22 s.

**Cause.** Once the first original had been forgotten, a later capture of the same URL was remembered in its place, so no search began.
The time had two causes. A search left out the originals that were still in memory when it began, though many were forgotten before their revisits came. And when its finds passed 1 MiB, it gave up whichever came last in the table, which might be needed next. Either way the next search, which reads all earlier lines, began a few lines on.

**Fix.** `RecentOriginals` never keeps a capture that may not be an original. A Bloom filter holds the digests that the current URL has lost, and a capture that passes it is left to a search. To keep none at all for such a URL would be simpler, but a usual busy URL, whose revisits follow their originals closely, would then need a search for each 2,048 digests.
A search runs a copy of that memory over the lines ahead, so it seeks just what will be missing, and gives up what is needed last.

**Test.** The case `busy-url-revisit-takes-later-original`. In `tests/test_cdx_lines.py`, `test_revisits_of_busy_urls_take_the_first_original` compares 60,000 random lines with a model, and `test_originals_that_were_only_just_forgotten_are_sought_together` took 176 s before and 2 s after, on a busy machine.

**Cost.** One more hash a line, 256 KiB for a busy URL, and during a search a copy of the digests, by estimate 0.5 MiB for usual lines and under 3 MiB for the shortest. A query still reads the earlier lines once for each 2,048 far originals or 1 MiB of them.
