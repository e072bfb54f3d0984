# A report counts bytes that a fresh cut holds up

Left by [an earlier fix](report-counts-bytes-stuck-at-cut.md), as its author, a model, noted. **It is open.** The error is on the safe side of the bound.

**How it shows.** Two links are cut in mid-exchange, and the job is cancelled at once. In one run of two, the report had 31 KB more than ever left the machines, of 2.8 MB.

**Cause.** A cut connection is closed only once it has gone unanswered twice. A count before that includes its unsent bytes, and no later count lowers a report.

**Options, none built.** Letting a later count lower the report is unsafe, since rounds may arrive out of order. Closing every connection with unsent bytes would reset sound, busy ones, at the cost of other jobs' bounds.
What should work is to leave unsent bytes out of each count, which keeps counts rising, and to have the node say that it is busy until they have left or are dropped. The leader already asks a cancelled job's nodes again while they are busy. A committed job would have to wait likewise, or it would count too few.

**A killed node** cannot say what its kernel went on to send, so no count of it can be exact. The report names it in `unknown`.

**Test.** `history/report_counts_bytes_of_fresh_cut`, marked. It can miss.
