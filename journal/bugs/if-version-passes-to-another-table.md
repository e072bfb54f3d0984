# `--if-version` passed on another table of the same name

Found by a tester, a model.

**How it showed.** `submit --if-version 1` replaced a table that another writer had removed and made anew since the number was read.

**Cause.** A new table counted its versions from 1 again.

**Fix.** `rm` leaves the table's last number behind, and a new table of that name counts on from it. That mends `if_version` on uploads, restores and `DELETE`, and `TABLE@N`, too. Letting the option take a job's id would have left every existing script unguarded.

**Test.** The case `jobs/if_version_passes_to_another_table`.

**Cost.** A table that is made anew no longer starts at version 1. Each name that was ever removed takes about 170 bytes of the leader's budget for good. Tables that 0.8.0 removed left no number.
