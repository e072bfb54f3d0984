# Healed cut ends leaderless reads

Found by a tester, a model. **It is open.**

**How it showed.** While three machines have no etcd, a network cut of 5 s ends all reads until etcd returns, though no keeper stopped.

**Cause, by the tester's reading.** src/catalog/keepers/read_lease.cpp:135 refuses once the keeper's watch has begun a new spell (keeper_watch.cpp:51), and only a leader renews `verified_spell_`. So every break of 4 s retires a keeper for the whole outage. By reading; journal/read-leases.md names the rule, but gives only restarts as its price.

**Fix.** None yet.

**Test.** The case `healed-cut-ends-leaderless-reads`, which is expected to fail.
