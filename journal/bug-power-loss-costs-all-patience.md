# A machine that loses power costs a small job all of `--patience`

Noted by a model that tried to fix [bug-dead-node-costs-all-patience.md](bug-dead-node-costs-all-patience.md). **It is open.**

**How it showed.** A follower went silent as 20 MB of random keys began their exchange. The job committed 52 s later, with `--patience 45s`. The default is ten minutes.

**Likely cause.** The byte bound cannot pay to redo the node's work, and holds until the node is known to have crashed. A machine without power looks just like one that is cut off.

**Test.** The case `power-loss-costs-all-patience`, which is expected to fail, and can miss.
