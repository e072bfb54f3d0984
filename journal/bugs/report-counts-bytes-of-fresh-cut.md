# Reports counted bytes that a fresh cut or a paused node held up

Left by [an earlier fix](report-counts-bytes-stuck-at-cut.md), as its author, a model, noted. A tester, another model, saw it in failed and cancelled jobs.

**How it showed.** Two links were cut in mid-exchange, and the job was cancelled at once. In one run of two, the report had 31 KB more than ever left the machines, of 2.8 MB. A job that failed for a paused node had 107 KB too many, of 2.3 MB.

**Cause.** A cut connection is closed only once it has gone unanswered twice, and one to a paused node, whose kernel answers, never was. A count before that included the unsent bytes, and no later count lowers a report.

**Fix.** Each count leaves out the job's sorting and replication bytes that are still in a socket, and says so. After the verdict, the leader asks again until no node has any. A node then also closes a connection on which such bytes have waited for a second while the peer takes nothing.
If some are left when the leader stops asking, the report names that node in `unknown`.

**Not chosen.** Letting a later count lower the report is unsafe, since rounds may arrive out of order. Closing every connection with unsent bytes would reset sound, busy ones.

**A killed node** cannot say what its kernel went on to send, so no count of it can be exact. The report names it in `unknown`.

**Tests.** `jobs/report_counts_bytes_of_fresh_cut` and `report_counts_bytes_for_paused_node`.

**Cost.** Not timed. Such a job's report comes about a second later. Other jobs' calls on a closed connection are made again. A count's `lost` can now be set by its own node.
