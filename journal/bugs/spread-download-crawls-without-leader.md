# A spread table was read at a crawl while there was no leader

Found by a tester, a model, that tried [the fix for such reads](spread-reads-wait-for-election.md).

**How it showed.** With etcd paused and the leader killed, `cat` gave 47 of 99 MiB of a table that was not yet mirrored in 30 s.

**Cause.** While a read merges a range's spread copy, it also looks for a rebuilt segment. It asked the leader for that, and waited 1.5 s each time.

**Fix.** That race does not ask the leader while a keeper stands in for it, since nothing is rebuilt without a leader. The same `cat` took 1 to 3 s in five runs.

Letting a keeper answer the question was rejected. It knows only the holders that have answered it, and not which ranges are lost.

Counting the keys before a bound, as for some pages, needs the segment. It still waits for a leader to rebuild that.

**Test.** The case `spread-download-crawls-without-leader`.

**Cost.** After a keeper has stood in, a read may merge a spread copy although its segment has been rebuilt, until the leader next answers that client.
