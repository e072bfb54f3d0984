# Connections outlived their token, and a replayed hello was charged to a job

**How it showed.** The manual of 0.6.0 said that open connections stay open after `rotate --finish`, and the journal suspected the second. A review by a model listed both.

**Cause.** A token was checked only in the handshake. A listener answered any hello with a valid proof, and charged the job that it named before the dialer had proved itself.

**Fix.** A node closes each connection whose token is no longer valid, within 200 ms. etcd's end with its restart, and HTTP checks each request.
A listener remembers the nonces of the last 16,384 hellos that named a job, and drops a repeat uncharged.

**Tests.** `src/net/ended_secret_test.cpp`, and `AReplayedHelloCostsItsJobNothing` in `src/net/wire_test.cpp`.

**Cost.** `--finish` breaks the nodes' older connections once, so a running job repeats some calls.

**Left.** An HTTP answer that has begun is sent to its end. A listener that has never seen a hello, as after a restart, is charged for it once.
