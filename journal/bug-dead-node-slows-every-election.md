# One long-dead machine slows every election

Found by a later tester, a model. **It is open.**

**How it showed.** Of seven machines, one had been given up. Each time that the leader was killed, `cat` waited 7.9 to 10.7 s. With none dead it waited 4.0 to 4.5 s.

**Likely cause.** A new leader serves nothing until the nodes have gathered, and expects at most one absent machine. With two it waits another 4 s, since it does not know whom the last leader had given up.

**Test.** The case `dead-node-slows-every-election`, which is expected to fail, and can miss.
