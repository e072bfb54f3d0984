# A down node hides a full disk

- **Found by** a tester (a model), who saw the case fail on every run. 0.6.0 names the disk after 21 s.
- **How it showed:** with a node down, an upload onto full disks waited all of `--patience`, and might name only the down node.
- **Cause:** the down node is a spare. Each try of it counted as a cut, which renewed the 20 s limit for other faults. Only the last error was shown.
- **Fix:** once a node has refused a chunk, an unreachable spare no longer renews that limit. The error includes the last refusal.
- **Test:** `tests/cases/input/down_node_hides_full_disk.py`.
- **Cost:** such an upload fails after about 20 s even if the spare would have come back within `--patience`.
- **Gap:** a node that goes down during the upload is still waited for; the error then names both causes.
