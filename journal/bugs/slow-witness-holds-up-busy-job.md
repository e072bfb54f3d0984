# One crawling mount holds up the listing of busy input

Found by a tester, a model, in [the vote of all machines](two-stale-witnesses-fail-shared-job.md). It was never released.

**How it showed.** Files kept arriving, and one machine of four had a crawling mount. After 75 s the job had sorted nothing, and its status named no cause.

**Cause.** Arrivals split the first vote, which then waited for every machine that did not hang outright.

**Fix.** The second vote begins 3 s after most machines have answered. The slow ones are asked again and still count, so a majority is still one of all machines.

**Left.** If the second vote is split too, it waits for the slow machine, whose view may decide it.

**Test.** The case `slow-witness-holds-up-busy-job`.

**Cost.** A slow machine may walk the input twice.
