# Part of a repeated recovery file was said to count as replication

A limit that a model took from [the check of 0.3.0](../fault-testing.md). **It no longer happens.**

That release counted a recovery file as sorting if earlier owners had had most of its keys, and left up to an eighth uncounted. Since repeats have a counter of their own, `repeated_bytes`, that rule is gone.
An owner now counts all of its recovery file as repeated if an earlier attempt had begun one, or had fetched more tails than it has itself. So what is left as first trips is one copy of the range at most. A file that is sent later, to replace one, always counts as repeated.

**Test.** The `no_crash_*` scenarios of `tests/faults/counted.py` hold up owners of keys that do not pack, and demand under 1.05 copies besides what was repeated. The fault tests' checker demands 1.02 of every crash-free job on such keys.
