# A domain query left out its host's ports

Found by a tester, a model. **It is fixed.**

**How it showed.** `/outback`'s `matchType=domain` lacked `example.org:8080`.

**Cause.** Its key sorts after those of `example-other.org`, so it lies outside the one range that was read.

**Fix.** `/outback` reads up to the ports, and jumps over the other hosts between. The CDX server keeps pywb's range.

**Test.** The case `outback-domain-omits-ports`, which shows the bug on 0.8.0.

**Cost.** One more seek for each domain query.
