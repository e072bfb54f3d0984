# After `rotate --finish`, etcd still accepted the old certificate

**How it showed.** Found by independent testing of 0.6.0 (a model). With a drained member off, `--finish` exited 0, and two minutes later the other two still served the catalogue to the old certificate.

**Cause.** etcd reads its authorities only when it starts. Members restart only while all serve, and `--finish` never looked at them.

**Fix.** `--finish` refuses while a member is down, and advises `cluster replace`. It then waits until each member has restarted. A TLS server names the authorities that it trusts when it asks
for a client's certificate, so that can be seen without keeping the old key. Members take their turns by the same sign, in place of timers.

**Rejected.** Restarting while a member is down: each restart would cost the quorum.

**Tests.** The cases `tokens/finish-keeps-old-certificate` and `finish-as-root-keeps-old-certificate`.

**Cost.** `--finish` takes the time of three restarts, and needs every member up.
