# A flood of slow clients refuses long look-ups

Left by [the fix for slow look-ups](slow-lookups-refuse-lookups.md), as its author, a model, noted. **It is open.**

**How it showed.** While slow clients held all long connections of a node of `64M`, and up to twenty more came each second, a quick client's look-ups of 220 KB got 503.

**Cause.** A client is known to be slow only after it has had 2 s. A sixteenth of the connections may be tried so, which is two clients a second at `64M`.

**Fix.** None. These were weighed, and none was built. Waiting for a trial would fill the connections that short look-ups need. Shorter trials would break off the answers of quick clients on long links. Cutting off the oldest slow client for each new one would raise the rate that it takes, to about 30 a second, and end answers that are now served whole.

**Test.** The case `flood-of-slow-lookups-refuses-lookups`, which is expected to fail.
