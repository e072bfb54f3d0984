# A node that could not be dialled cost a job 49 s

Found by independent testing of 0.6.0, by a model.

**How it showed.** One follower dropped all packets to its port, while its own calls got through.

**Cause.** Its heartbeats proved life, so the leader gave it up only when TCP gave up its calls, after 40 s. The report then waited 8 s for the node to return, as did that of every later job.

**Fix.** The network notes since when the peer's kernel has left commands unanswered, with no relay to take them. The leader gives such a node up after the same wait as a silent one.
It is not called crashed, since it is heard. A report waits for an absent node that is heard only in the first seconds after a loss.

**Test.** The case `undiallable-node-costs-40s`.

**Cost.** A pass over the leader's connections five times a second.
