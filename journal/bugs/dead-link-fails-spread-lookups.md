# Dead link fails spread lookups

Found by a tester, a model. **It is open.**

**How it showed.** One dead link to the leader hangs a node's look-ups of an unmirrored table for 60 s, and its other look-ups get 503.

**Cause, by the tester's reading.** the gateway's client has no relays, since src/client/cluster_client.cpp (`network_options`) sets no `node_count`. Only the leader answers `locate_spread` (src/client/reading/open_table.cpp:115). `note_step` (line 88) reports a wait only if the view calls the range lost, so these look-ups keep their turns. By reading; the errors and the control agree.

**Fix.** None yet.

**Test.** The case `dead-link-fails-spread-lookups`, which is expected to fail.
