# A read of a long key fails on a thin link

Found by a model that tried its fix for [lost readers](bug-lost-readers-hold-up-cat.md) on slow ones. **It is open.**

**How it showed.** Of 24 readers of keys of 800 KB behind two links of 4 Mbit/s, 10 exited 1 before that fix, and 7 after it. One reader behind 200 kbit/s does too, after 60 s.

**Cause.** `CopyCall` gives a reply 30 s, and a page 60 s, however steadily its bytes come. A block is the least that a node can send. The hedge to the other copy also takes half of the link.

**Not yet tried.** Both clocks could start again whenever more of the reply has come.

**Test.** The case `long-key-fails-on-thin-link`, expected to fail.
