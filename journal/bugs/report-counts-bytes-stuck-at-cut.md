# A report counted bytes that were stuck behind a cut

Found by a tester, a model, after [the fix for resets](report-counts-unsent-bytes.md).

**How it showed.** A job ended by way of a relay while two links were still cut. Its report had 8 to 80 KB more than ever left the machines, with `unknown` empty.

**Cause.** Unsent bytes come off the meter when their connection is closed, and a cut one stays open for 30 s. The last count came before that, and a later one never lowers a report.

**Fix.** Before a node gives a job's counts, it closes each connection that holds unsent bytes of that job and has gone unanswered twice.

**Not chosen.** Only leaving those bytes out of the count would make it too low if the link then heals.

**Test.** The case `report-counts-bytes-stuck-at-cut`, which showed it in four runs of five.

**Cost.** Other jobs' calls on such a connection are made again, as after a reset.

**What it left,** fresh cuts and paused receivers, [was fixed later](report-counts-bytes-of-fresh-cut.md).
