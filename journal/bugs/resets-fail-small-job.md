# After resets, a job stood still on a sound network, and failed

**Found by** the project's own testing, as a known bug. Independent testing of 0.6.0, by a model, reproduced it.

**How it showed.** For 30 s, 12% of the packets between four nodes drew a reset. A job of 40 MB of random keys then waited out its `--patience`, and failed with "the bound on sorting
bytes cannot pay". It had really sent about 0.5 MB of a bound of 2 MB, and needs 0.55 MB with no fault.

**Cause.** The bytes were there, but the leader could not get at them.

| What stood in the way | Fix |
|---|---|
| A job has 16 audits that it need not pay for. A failed one was repeated at once, so the resets took them all, and no range starts without one | Heartbeats say when a connection has broken. Until that stops, the gaps between such audits double (`job/last_resort.h`). One that finds the counts within what is proven renews the 16 |
| Self-funded attempts starved for a few kilobytes, and while they are open only the surplus can be spent. They were stopped only if a guess said that the job could then finish | Once the network is sound they are stopped in any case, since waiting brings nothing |
| Lost replies are priced at their worst, here 1 MB too high. The audit that would show this came up to 25 s later, or never | It is due as soon as no attempt is open |
| An owner whose request for funds had failed waited up to 25 s to ask again | It also asks once its connections have stopped breaking |
| The leader took such an owner's old word of a dead link for the obstacle | If any attempt starves, bytes are the obstacle |

**Failed attempt.** The first two alone left 1 of 4 jobs failing, and others standing for up to 35 s. A trace of the budget showed the rest.

**Runs.** With all five, six of six jobs committed, 5 to 15 s after the last reset, with 0.65 to 1.11 MB of sorting bytes.

**Tests.** The case `jobs/resets-fail-small-job`, and `auditor_test.cpp`. The fault harness no longer excuses a job that fails so after resets.

**Cost.** The stopped attempts send their heads again. A job that is short of bytes while connections break gets up to 12 s more than its `--patience`. Heartbeats have one more field.
