# A token for one table read another table's backup

Found by a tester, a model, in release 0.8.0.

**How it showed.** A `write` token for `mine` named the files of another table's backup as `shared` input, and then read that table's keys and takedowns from its own.

**Cause.** Such a token could name any file under the input roots.

**Fix.** Only a token for all tables may name files, as was so for datasets. Refusing only backups was rejected: other tables' exports and nightly input are plain files, in folders or S3, and nothing tells whose they are.

**Test.** `tokens/token_reads_other_tables_backup`.

**Cost.** A program with a `--table` token that submits `shared` or `local` input gets 403. It must upload its keys, or have a token for all tables.
