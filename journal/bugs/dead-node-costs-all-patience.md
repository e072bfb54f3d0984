# One dead node cost a small job all of `--patience`

**Found by** the project's own testing, as a known limit. Independent testing of 0.6.0, by a model, reproduced it.

**How it showed.** A follower was killed for good as 20 MB of random keys began their exchange. The job committed after 48 s with `--patience 45s`. The default is ten minutes.

**Cause.** Every range needs every origin, so the loss of one wastes the heads of all ranges that are under way. A small job had all its ranges under way at once, and with short prefixes
the bound cannot pay for all heads twice. Only a restart or the end of the patience lifts the bound, since a dead node looks like one that is cut off.

**Tried and undone.** An orderly close, then silence and a refusal, was taken to show that the process had ended.
A proxy that restarts gives all three signs, so [a live node was called crashed](live-node-called-crashed.md).

**Not chosen.** A witness on the node's machine could report that the process has exited. It would not help if [the machine loses power](power-loss-costs-all-patience.md).

**Fix.** The job keeps room in the bound for one loss, so it need not know what became of the node.
If its input can be read elsewhere and its proven prefixes are under 8 bytes a key, it starts with one range a node, or a sixteenth of all. It opens another only if it could then still pay to do all open ones again
(`JobBudget::may_risk_another`). Finished ranges show what heads really cost, and that widens the window.

Before any range had finished, the estimate also took the keys to earn nothing. It now uses that heads cost no more than they earn, but for the known debts.

The simulated tests of jobs that cannot pay had keys with no proven prefix, and one such job could now pay to replace its straggler. Their keys now have 8 bytes, so that every slot is filled as before.

**Tests.** The cases `dead-node-costs-all-patience`, `power-loss-costs-all-patience` and `dead-node-stalls-larger-job`, and `job_budget_test.cpp`.
The jobs of the first two committed 4 to 5 s after a kill, and 7 to 8 s after a loss of power. `tests/test_honesty.py` has the default patience again.

**Cost.** Such a job has fewer ranges under way at first, and holds a few audits with no fault. That was not timed. Jobs on `--local` input, and on keys with longer prefixes such as URLs, start as before.

**A second fix.** On a busy machine, `test_receivers_report_what_a_dead_node_sent` still waited in 2 to 10 runs of 100. The first range of each node is opened whatever it costs, and four things made `can_restart` too dear for those:

| It assumed | Now |
|---|---|
| That all other nodes sort the lost one's input, each adding a slice to every range | If that is too dear, half as many do, down to one. A slow origin is still replaced by all or not at all |
| That each new source adds a slice | One of them takes the lost source's place |
| That stopped attempts cost half as much again as an audit had seen | They cost what it has seen |
| That heads pay for themselves only while no range has finished | That always holds |

The estimate also flips between audits, from what they saw to the ranges' whole keys. That was a wrong guess at the cause: the job decides at least once after each audit.

`DeadNode` in `tests/simulation/recovery_test.cpp` kills a node in 60 such jobs. With fewer stand-ins, the lost input takes longer to sort, at worst as long as it did at first.

**What is left.** A job can still wait if earlier faults have spent the room, or if its heads cost nearly all that they earn. The bound then cannot pay, and a cut must not lift it.
Jobs on random keys in the case `firewall-is-no-crash` can now pay, and for a while it passed without reading a report. It now judges every report, and goes on to `gen twins` keys, whose job has to wait.
