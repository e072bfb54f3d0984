# A node that cannot be dialled costs a job 49 s

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** Its own calls still got through.

**Likely cause.** Those calls prove life, so the leader gives it up only when its own calls time out.

**Test.** The case `undiallable-node-costs-40s`, expected to fail.
