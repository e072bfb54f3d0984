# A finished report shrank when the leader restarted

Found by independent testing of 0.6.0, by a model.

**How it showed.** Its total fell by about 600 bytes between nodes, and 2,100 to etcd. That of a dropped version fell by 5,700.

**Cause.** A report cannot hold the bytes of its own storing. Those, and the orders that delete a dropped job's files, lived only in the leader's meter.

**Fix.** A small record, the *closing*, follows each storing of a report (`src/leader/closing.h`). Its size is fixed, so one write shows what the next will cost, and the second holds its own bytes.
The leader checks that against its meter, and writes again, six times at most, if a keeper was late or a call's number grew longer. With three at most, a report once lost 2 bytes. A later leader adds the closing to the report.
The report is also stored again after any of the job's files or records are deleted, and after older versions are dropped on its account.
The first fix missed the chunks of an upload that is never mirrored, which no count follows.

**Not chosen.** Storing the rest as the leader hands over does not survive a kill. Counting a last write as `upkeep` would hide bytes that the job caused.
Working out the price from the message would repeat what the framing, TLS and etcd's client know.

**Tests.** The cases `report-lacks-bytes-after-leader-change` and `reports-change-when-leader-is-killed`.

**Cost.** Two small writes to the catalogue for each storing of a report, one pair of them before the client gets its verdict, and three writes when a job's files are deleted. They count in the report, and each waits up to 250 ms for a slow keeper. It was not timed.

**What is left.** A leader that dies within those writes takes their bytes along, as it does those of any last second. A keeper's late answer is [stored when the report is read](fresh-report-shrinks-after-leader-change.md).
