# `repeated_bytes` missed ranges after all nodes restarted

A known issue, reproduced by a model.

**How it showed.** All nodes were killed a third of the way through an exchange. The report had 17.5 MB, against 12.7 MB with no fault, and none of it as repeated.

**Cause.** Only the origins' memory said which ranges a lost owner had begun.

**The fix.** An owner saves the ranges that it has begun with its counts, and its next life names them in the audit.

**Test.** The case `repeated-bytes-after-all-restart`.

**Cost.** None measured. As for any owner that cannot say how far it got, all of such a range's next attempt counts as repeated, so the figure now errs high: 10.4 MB in the case, of which about 5.8 MB had crossed before.
