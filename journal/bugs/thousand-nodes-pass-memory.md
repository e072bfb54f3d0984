# Among 1,000 nodes, some pass `--memory`

Found by seed 3007 of the fault harness, with `--nodes 1000 --machines 100 --job-kib 65536`. **It is open.**

**How it showed.** The reports of two jobs gave peaks of 76 to 77 MiB for three nodes, where 64 MiB are allowed. The harness prints only a run's first five findings, and these were all of that kind. Any others were not read.

**Cause.** Not known. An earlier release [passed this seed](../thousand-nodes.md#the-fault-harness), and 0.8.0 was not tried.

**Test.** None but that seed, which CI does not run. No fix was tried, for lack of time.
