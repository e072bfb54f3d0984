# Many records slow an election

Found by a tester, a model. **It is open**, and no fix has been tried.

**How it showed.** On a busy machine, reads stopped for 1.1 s with no takedowns, 6.8 s with 10,000, 15.3 s with 20,000 and 27.0 s with 30,000.

**Cause.** By reading: a new leader scans the whole catalogue at 16 records a call (`kPiecesPerPage`), and etcd probably walks the rest of the range for each.

**Test.** The case `many-records-slow-election`, expected to fail.
