# A write token read the cluster's token from another host

Found by a tester, a model, in release 0.8.0.

**How it showed.** One host kept the cluster's folder under an input root. It refused a job that named its `token`, but another node accepted the same job.

**Cause.** Only the node that took the request checked, and only its own paths.

**Fix.** `Roots::open` refuses secrets for every job, by the real path of the file that it has pinned. It knows the node's own folder of secrets, where its tokens and key lead if they are links, and its AWS credentials file. Data folders, and other hosts' folders on a shared mount, are known by their layout: `secrets` beside a `cluster.json`, or `agreed` beside an `identity`. The rest of a data folder is not refused, since input may lie beside it, and a token that may name files may read all tables anyway. A copy or hard link of a secret under another name cannot be known.

**Test.** `tokens/write_token_reads_other_hosts_secrets`, and `test_no_job_reads_secrets_that_lie_under_an_input_root`.

**Cost.** The cluster's own token cannot sort those files either.
