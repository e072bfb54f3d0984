# A read of a long key fails on a thin link

Found by a model that tried its fix for [lost readers](lost-readers-hold-up-cat.md) on slow ones.

**How it showed.** Of 24 readers of keys of 800 KB behind two links of 4 Mbit/s, 10 exited 1 before that fix, and 7 after it. One reader behind 200 kbit/s does too, after 60 s.

**Cause.** `CopyCall` gave a reply 30 s, and a page 60 s, however steadily its bytes came. A block is the least that a node can send. The hedge to the other copy also takes half of the link.

**Fix.** A client's read does not time out while its connection is in the middle of a long reply, its own or one ahead of it. The page does not fail while it has such a call. A reply that stops midway still closes the connection after 30 s.

**Tests.** The cases `long-key-fails-on-thin-link` and `long-key-outlasts-a-minute`.

**Cost.** None known. The first form of this fix [kept hung reads waiting](hung-read-waits-on-busy-link.md).
