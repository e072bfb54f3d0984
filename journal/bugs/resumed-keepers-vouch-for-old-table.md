# Replaced keepers that resumed went on vouching for their old records

Found by a tester (a model).

**How it showed.** Four of six machines were suspended, given up and replaced. Once they resumed, `cat` with an old cluster file kept giving a taken-down key.

**Cause.** Only a leader's call ends a keeper's standing as verified, and no leader calls a replaced one.

**Fix.** A node that the agreed file does not name as a keeper answers no reader's poll, so it neither vouches nor gives leases. It still does so in the moment between resuming and fetching that file.

**Test.** `tests/cases/catalogue/resumed_keepers_vouch_for_old_table.py`.

**Cost.** While keepers are being moved, those that leave no longer help to serve reads without a leader.
