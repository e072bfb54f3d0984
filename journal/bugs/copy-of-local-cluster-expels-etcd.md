# `cluster up` on a copy expelled the running cluster's etcd members

**How it showed.** Found by a tester (a model). The copy's supervisors could not bind their ports, and removed the original's members again and again.

**Cause.** A member that joined anew removed the entry with its address, without looking whether a live member answered there.

**Fix.** It now refuses if one does, as a clone on a real host would find too. `cluster up` makes that check for all members before it starts any.

**Tests.** The case `catalogue/copy-of-local-cluster-expels-etcd`.

**Cost.** One more connection attempt for each member that is started.

**Gaps.** A copy has the original's addresses and secrets, so commands with its file act on whichever runs, [except those that change it](changes-miss-running-copy.md). A copy of a *running* cluster also has its pid files, so `up` and `down` take the original's processes for its own (only read).
