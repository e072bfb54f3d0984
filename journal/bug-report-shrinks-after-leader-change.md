# A finished report shrinks when the leader restarts

Found by independent testing of 0.6.0, by a model. **It is open,** and no fix has been tried.

**How it showed.** Its total fell by about 600 bytes.

**Likely cause.** The bytes of storing the report live only in the leader's meter.

**Test.** The case `report-lacks-bytes-after-leader-change`, expected to fail.
