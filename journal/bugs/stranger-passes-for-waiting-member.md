# Anything that listened at a beacon port passed for a waiting etcd member

Found by a model that read the manual.

**How it showed.** One of three hosts was down, and another program answered at its beacon port. The other two took all members to be there, and founded etcd. Anyone could also read whether a member's disk was empty or a copy.

**Cause.** A beacon answered every connection with one plain byte.

**Fix.** The visitor sends a random challenge. The beacon answers with an HMAC of that, its machine and its disk's state, under each valid token, and the visitor tries both states. A stranger still sees that the port is open, as with any port.

`cluster status` now asks the beacons too, and says of a member that [it waits](restore-names-no-missing-member.md).

**Test.** The case `stranger-passes-for-waiting-member`.

**Cost.** One more round trip for each look. Members of release 0.8.0 and later ones do not see each other's beacons, nor does a member that has missed a whole rotation, whose certificate etcd would refuse too.
