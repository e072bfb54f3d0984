# A change of tokens beside a full host made `recover` fail

Found by a tester, a model.

**How it showed.** A token was created while one host had no room for its cluster folder. After a blackout that destroyed another, `cluster recover` failed for that disk.

**Cause.** A keeper may store a change in its data folder alone if the host's folder has all of its secrets already. That test included `grants.json`, which nothing reads from there.

**Fix.** It leaves that file out.

**Test.** The case `token-change-on-full-host-bars-recover`.

**Cost.** None.
