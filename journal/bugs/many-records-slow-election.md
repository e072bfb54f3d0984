# Many records slow an election

Found by a tester, a model.

**How it showed.** On a busy machine, reads stopped for 1.1 s with no takedowns, 6.8 s with 10,000, 15.3 s with 20,000 and 27.0 s with 30,000.

**Cause.** By reading: a new leader scans the whole catalogue at 16 records a call (`kPiecesPerPage`), and etcd probably walks the rest of the range for each.

**Fix.** Pages double up to 512 records while those are small. etcd cannot limit a page by size, so a long page is asked for once, with a cap of 3 MiB on the answer. If that fails, the same stretch is read 16 at a time.
With 20,000 records, reads then stopped for 5.5 s, most of it the old leader's lease.

**Left.** The time still grows with the records, in 32 times fewer calls. A new leader must read them all. With records of 100 bytes, in one run on 32 cores under a load of about 80, taking office took 1.3 s for 20,000, 7.0 s for 80,000 and 32 s for 320,000, without the old leader's lease. So it grows a little faster than they do.

**Tests.** The case `many-records-slow-election`, which failed before. `Election.ASuccessorFindsLargeRecordsAmongManySmallOnes` covers the step back to short pages. `KnownIssue.AnElectionTakesNoLongerWithMoreRecords` is expected to fail.

**Cost.** Where large records follow small ones, etcd builds one answer of up to 64 MiB in vain.
