# One dead node cost a small job all of `--patience`

**Found by** the project's own testing, as a known limit. Independent testing of 0.6.0, by a model, reproduced it.

**How it showed.** A follower was killed for good as 20 MB of random keys began their exchange. The job committed after 48 s with `--patience 45s`. The default is ten minutes.

**Cause.** The bound could not pay to redo the node's work, and only a restart or the end of the patience counted as a crash. A refused connection did not, since a firewall refuses too.

**Fix.** A process that is known to have ended has crashed. Three things together show that (`Network::check_ended`):

- One of its connections was closed in good order. A node that lives now closes those to other nodes with a reset, so only the end of its process does that.
- It has been silent since, for long enough to be given up.
- Its machine refuses a new connection.

A firewall gives the last two, but not the first. The job still keeps the bound if it can pay to do without the node.

**Left.** A machine that loses power sends nothing, so it cannot be told from one that is cut off, and such a job still waits.

**Tests.** The case `history/dead-node-costs-all-patience`, `net/ended_peer_test.cpp`, and `test_receivers_report_what_a_dead_node_sent`, which has the default patience again.
The case `history/firewall-is-no-crash` checks that a live node is not taken for dead.

**Cost.** None in bytes or formats.
