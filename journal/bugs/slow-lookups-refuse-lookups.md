# Slow clients of look-ups refused other look-ups

Left by [the fix for slow downloads](slow-small-downloads-refuse-lookups.md), as its author, a model, noted.

**How it showed.** Sixty clients each looked up 1 MB at a node of 64 MiB, and took none of it. A quick client's look-up of 220 KB got 503.

**Cause.** Each answer of over 64 KiB needed the right to keep its connection for long, before anyone knew whether its client was slow.

**Fix.** If all those rights are taken, a look-up is sent all the same, but must be taken whole within 2 s. A sixteenth of the connections may do that at once, so as many are left for short answers.

**Test.** The case `slow-lookups-refuse-lookups`.

**Cost.** A slow client at such a node sees its answer break off, where it got 503. While new slow clients keep coming faster than they are cut off, long look-ups can still get 503.
