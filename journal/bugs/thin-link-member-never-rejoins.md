# Over thin links, an etcd member with an empty disk never rejoined

Found by a tester, a model.

**How it showed.** At 4 Mbit/s, with a database of 2 MB, a machine came back with an empty disk. Its node ended and wiped the member every 30 s. Left alone, the member joined after about 85 s.

**Cause.** The member takes its first megabyte and then writes nothing for a minute, while the link of etcd's leader is full: 44 MB were sent. That fits etcd's leader repeating its first message at each heartbeat until it is answered, which is inferred and was not traced.
`EtcdHistoryCheck` took 15 s without a write for a history that has parted from the leader's.

**Fix.** A member that began empty, has yet to serve and holds over 64 KiB of log is known to the leader and holds only the leader's entries. It gets 30 minutes without a write. All others keep the 15 s. The log now says why a member is ended, as `etcd_ended`.

**Rejected by reasoning, not tried.**
- A long wait for every empty member: one that the leader does not know, as when its addition was rolled back, would wait as long.
- Counting received bytes as progress: a stuck member also receives entries and handshakes.
- A wait that grows with each try: the first tries are wasted, and each fills the leader's link.

**Test.** The case `thin-link-member-never-rejoins`, and `Standstill.AMemberThatCatchesUpGetsLongButNotForever`. The tester's draft asked for a join within 70 s, less than etcd alone needs.
A wait of 300 s was tried: three runs joined after about 100 s, and in the fourth the member, never wiped, had the whole log after 258 s but did not yet serve at 300 s. So the case asks for no wipe in the 70 s, and for a join once the links are fast.

**Cost.** If the others' history is rolled back just while such a member catches up, it may take 30 minutes to start over. Not timed otherwise.

**What remains.** Joining over such a link takes minutes, and fills the leader's link meanwhile. By reading, a member that has its own files and lags by a megabyte over such a link can still be taken for stuck once, and then joins anew. Below about 0.6 Mbit/s the first megabyte alone takes over 15 s.
