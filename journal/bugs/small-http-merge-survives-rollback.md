# A small HTTP merge survived a rollback

Found by a tester, a model.

**How it showed.** A merge of under 1 MiB that was on its way during a rollback committed onto the older version.

**Cause.** A request becomes a job only after its first MiB, so the rollback found nothing to mark.

**Fix.** The node takes a ticket when the headers arrive. A rollback or removal notes its own number with the table, and the leader refuses a merge whose ticket is older.

**Test.** The case `appends/small_http_merge_survives_rollback`.

**Cost.** One more call to the leader for each merge over HTTP.
