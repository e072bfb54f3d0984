# A full leader with long keys passes `--memory`

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** It reached 67 to 76 MiB of 64.

**Likely cause.** At 64M the spill budget, from which the leader takes its quarter, is under 3 MiB.

**Test.** The case `full-leader-long-keys`, expected to fail.
