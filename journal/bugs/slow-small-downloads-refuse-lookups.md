# Slow small downloads refuse look-ups

- **Found by** a tester (a model), who saw the case fail in 3 of 3 runs. 0.6.0 answers.
- **How it showed:** while 60 slow clients downloaded a part of under 4 MiB from a node of 64 MiB, look-ups of over 64 KiB got 503.
- **Cause:** small downloads run as look-ups, so they were outside the quota of transfers and could take every long stay.
- **Fix:** a download that is sent from the disk counts as a transfer. It still needs no transfer's turn.
- **Test:** `tests/cases/http/slow_small_downloads_refuse_lookups.py`.
- **Cost:** a small download of over 64 KiB gets 503 while transfers hold three quarters of the connections.
- **Left then:** [slow clients of look-ups](slow-lookups-refuse-lookups.md) could still take every long stay.
