# `total_bytes` less `etcd_bytes` was more than crossed between the nodes

Found by a later tester, a model.

**How it showed.** After an upload of 3,000 files, with no fault, the report had 80 KB more than the kernel had carried.

**Cause.** Everything sent to etcd went into the counters, but `etcd_bytes` was added up by hand from three of a job's writes. It also had etcd's answers, which no counter has.

**The fix.** The meter keeps what was sent to etcd for each job, and nodes report that with their counts. Elections and the lease belong to no job, and are left out of a report's `upkeep`.

**Test.** The case `report-counts-etcd-bytes`.

**Cost.** None. Reports that are already stored keep their figures.
