# Waits for a job whose clients had gone made a node refuse reads

**Found by** a tester (a model). After 56 abandoned `?wait=60s`, longer look-ups and uploads got 503 for a minute.

**Cause.** A wait was one request to the leader, never looked at its client, and could take every place for long requests.

**Fix.** It waits a second at a time, and ends when its client has gone. Ending only the node's side of one long request would have let abandoned ones pile up at the leader. Waits may hold half of the connections, and count among those of transfers, so that look-ups keep theirs.

**Test.** The case `abandoned-waits-refuse-lookups`, and `tests/test_http_limits.py` for live clients.

**Cost.** Each wait asks the leader once a second. A node takes fewer at once: 32 at `64M`, where it took 56. An HTTP/1.0 client that closes its sending side gets the job's state after a second.
