# A recent job's report could lose a few KB when the leader went

Found by a tester, a model, that tried the fixes.

**How it showed.** Seven reports shrank by 2 to 3 KB in 30 faults, with `unknown` empty.

**Cause.** `read_report` added the bookkeeping that was only in the leader's meter, such as orders to delete files. That is stored once the last order has ended.

**Fix.** A report shows only what is stored: itself and its [closing](report-shrinks-after-leader-change.md), whose bytes now leave the meter. Bytes that no storing follows, such as a late keeper's answer, are stored when the report is next asked for.
That happens twice a job at most, or a keeper that is always late would let readers spend the bound.

**Not chosen.** For the next leader to name the last in `unknown`, each deletion would need a write to the catalogue before it, and full disks must not keep files from being deleted.
So a leader that is killed still takes its last orders' bytes along, but no report has shown them.

**Tests.** The case `report-shrinks-while-files-are-deleted` pauses a node, so that an order stays open, and lost 4,280 bytes without the fix. `fresh-report-shrinks-after-leader-change` showed it in about one run of five.

**Cost.** A report lags while its job's files are being deleted. Reading one can cause three writes to the catalogue. Stored reports have a new field.

**A race that this widened.** `job wait --mirrored` returns before the last checks and deletions, so a report that was read at once lacked some hundred bytes in about one run of ten of `test_honesty.py`, before this fix too.
A request for a report now waits up to a second for such work.
