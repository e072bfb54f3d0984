# A node that was still starting was called crashed

Found by a tester, a model, in release 0.8.0.

**How it showed.** A cut-off node restarted a second before a job, and the report named it as crashed.

**Cause.** Its uptime began after its wait for the keepers. The leader also dates a process by a heartbeat's arrival, and the first may wait seconds for a connection.

**Fix.** Uptime counts from the start of the process. The first heartbeat is sent only once a call has shown that the connection stands, and the leader keeps the earliest date that any gives.

**Test.** `jobs/starting_node_called_crashed`.

**Cost.** One more call when a node starts.
