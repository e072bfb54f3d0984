# One dead node costs a small job all of `--patience`

**Found by** the project's own testing, as a known limit. Independent testing of 0.6.0, by a model, reproduced it. **It is open.**

**How it showed.** A follower was killed for good as 20 MB of random keys began their exchange. The job committed after 48 s with `--patience 45s`. The default is ten minutes.

**Cause.** The bound cannot pay to redo the node's work, and only a restart or the end of the patience counts as a crash. A refused connection does not, since a firewall refuses too.

**Tried and undone.** Live nodes closed their connections to others with a reset. An orderly close, then silence and a refusal, was taken to show that the process had ended.
The case held, and a firewall was not mistaken for a crash. But a proxy that restarts gives all three signs, so [a live node was called crashed](bug-live-node-called-crashed.md). A wrong report is worse than a wait.

**Left to try.** A witness on the node's own machine, such as its supervisor, could tell the leader that the process has exited. That needs a new message, and does not help if [the machine loses power](bug-power-loss-costs-all-patience.md).

**Test.** The case `dead-node-costs-all-patience`, which is expected to fail, and can miss.
