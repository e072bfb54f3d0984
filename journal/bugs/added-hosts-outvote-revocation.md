# Hosts that were added without a quorum undid a revocation

Found by a tester (a model).

**How it showed.** Three hosts were added while two of three machines were down. When those returned, a revoked token worked on all six.

**Cause.** The survivor and the first two added hosts were a majority of the new file, and confirmed the third `add`.

**Fix.** An unconfirmed bundle names the last confirmed keepers. A lease on the tokens needs most of those, and a change must meet [the rule for a quorum](../agreed-configuration.md#which-keepers-are-enough).

**Test.** `tests/cases/tokens/added_hosts_outvote_revocation.py`.

**Cost.** Such hosts accept tokens only once the others are back, or `recover` has run.
