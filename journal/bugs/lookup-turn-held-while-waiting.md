# A look-up's turn was held while waiting or scanning

**Found by** independent testing of 0.6.0, by a model. Look-ups got 503 behind `HEAD` scans, a stalled `POST` of a takedown, or look-ups of a lost range.

**Cause.** All three held one of the few turns for as long as they lasted.

**Fix.** A `HEAD` becomes a transfer as its `GET` would. A takedown's body is read before its turn. A look-up that meets a lost range gives its turn back, and tries again four times a second for 15 s.
Making it a transfer was rejected, since lost ranges would then use up those turns. Failing at once would turn a short outage into errors.

**Test.** `tests/cases/http/head_scan_blocks_lookups.py`, `tests/cases/takedowns/slow_takedown_blocks_lookups.py`, `tests/cases/http/lost_range_blocks_lookups.py`.

**Cost.** None seen.

**A tester's try at this fix.** Waiting look-ups used up the connections that transfers need. They now have an eighth of them, and the rest get 503 at once (`tests/cases/http/lost_range_refuses_transfers.py`).
