# One flipped bit in a host's record damaged every host's key

**How it showed.** Found by a later tester (a model). A bit of `secrets/installed` flipped on one host. A plain `cluster sync` wrote the damaged key to all hosts, and the cluster did not start again.

**Cause.** A bundle's checksum was compared, but never computed again.

**Fix.** It is computed whenever a bundle is read or installed. A damaged record counts as none, so the host goes by its files until it is sent a sound one.

**Left.** The checksum does not cover the list of ancestors, nor a `confirmed` that stays within the revision.

**Tests.** `tests/cases/operator/damaged_record_spreads.py`.

**Cost.** None measured.
