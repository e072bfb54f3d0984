# Renewing the credentials file in place failed a job

**Found by** a tester (a model). The file was empty for 3 s, as during `fetch-keys > FILE`.

**Cause.** A file that was of no use counted as a refusal, and got five tries in 0.15 s.

**Fix.** It is tried again as a server that is away would be.

**Left.** A file that has its keys but not yet its token is refused by the server, and that is not waited out.

**Tests.** The case `renewed-credentials-fail-job`.

**Cost.** A file that is wrong for good takes 3 s a try to fail, or 30 s on a node that the server has answered before.
