# A restore's report lacked the bytes of its takedowns

Found by a model, by reading.

**How it showed.** A restore stored a takedown of 20,000 keys on the keepers. Its report had those 868 KB as `upkeep`, which is for what flows with no job.

**Cause.** Takedowns belong to no job, and a restore stages its own by the same code.

**Fix.** The writes of a staged takedown and its pieces are charged to the restore as `load`, like other input that a job stores. They decide no order. A first try counted only one piece, since only the first named its job.

**Test.** `backups/restore_report_lacks_takedowns`.

**Cost.** A few bytes a piece; not timed.
