# A node that could not be called delayed every change

The author of [read leases](../read-leases.md), a model, noted it.

**How it showed.** A follower with readers dropped all calls to its port, while its own got through. Each takedown then took 2.0 s in place of 0.04.

**Cause.** It went on renewing its lease, and the leader could recall none of them, so it waited each one out.

**Fix.** If a process has answered no recall and has yet renewed its lease meanwhile, the leader bars it for a minute: its calls tell the keepers to give that process no lease. One that is dead, paused or cut off renews nothing, and is not barred. A keeper forgets the bar 3 s after it was last told, so look-ups without a leader get their leases back. To refuse a lease is always safe.

Letting the node find this out by itself was rejected. It sees the same when a leader dies in the middle of a write, and all nodes would then give up their leases together.

**Test.** The case `uncallable-reader-delays-changes`. In five runs, the first two takedowns took 2.0 to 2.2 s, and the other five under 0.2 s.

**Cost.** The barred node's look-ups ask the leader. Two changes a minute still wait for a lease. One field in the leader's calls to keepers.
