# The members of a new etcd wiped each other's start

Found by a tester, a model.

**How it showed.** Two of four machines, with two of etcd's three members, fell silent and were given up. `cluster recover` took over two minutes in 11 of 16 runs, and once failed after three.

**Cause,** from the logs and by reading. A member that gives up its disk is gone for a moment, until it shows its beacon. If the other looked just then, it found too few running, and counted the outage anew.
So the first began a new etcd alone, and gave that up too at about the time when the second joined.

**Fix.** It takes two such looks in a row to count anew. One look that finds a member serving is still enough.

**Test.** The case `silent-member-stalls-new-etcd`. It held in 13 runs of 13, in which `recover` took 74 to 82 s.

**Cost.** None seen.
