# If DNS was late at boot, nodes exited with 2 and stayed down

**How it showed.** Found by independent testing of 0.6.0 (a model). The unit never restarts a node that exits with 2.

**Cause.** Any failure to resolve the address to listen on counted as wrong usage.

**Fix.** It exits with 1, for every port and whatever the resolver says: a name server that is starting may also deny that a name exists.

**Tests.** The case `membership/dns-late-exit-2`.

**Cost.** A node with a misspelt host is restarted every two seconds.
