# `ls` and the alerts hid the loss of a kept version

**How it showed.** Found by independent testing of 0.6.0 (a model). Version 1 had lost a range while version 2 was current. `ls` said `mirrored`, and no metric was above 0.

**Cause.** The list of tables, from which the metrics and the status page are made, described only each current version.

**Fix.** It gives the state of the other kept versions too. `ls` and the status page name one that is at risk or unreadable, and the two range metrics count all kept versions, so alerts that exist need no change.
`at_risk` and `unreadable` in JSON still speak of the current version. A rollback to a damaged version is still allowed, since most of it may be better than a bad night.

**Test.** The case `copies/older-version-loss-not-shown`.

**Cost.** A range that two versions share counts twice in the metrics. `TableSummary` has a new field.
