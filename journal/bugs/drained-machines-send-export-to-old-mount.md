# Drained machines sent an export to the old mount

Found by a tester, a model, in release 0.8.0.

**How it showed.** Three machines of five mounted a new server, and two drained ones kept the old. An export exited 0, and its files were only on the old server.

**Cause.** Drained machines were left out of the total, so two of three were enough, but they were counted among those that saw the root.

**Fix.** `NodeWork::count_machines` now makes both counts, and leaves drained machines out of both. Backups and `output-root set` use the same counts.

**Test.** `exports/drained_machines_send_export_to_old_mount`.

**Cost.** A drained machine no longer makes up for one in use that is down.
