# Releases

Tags do not survive every copy of this repository, so the commits are listed here. The [changelog](../CHANGELOG.md) says what each release changed.

| Release | Commit | What it stored, in `tests/stored` |
|---|---|---|
| The first commit that sorts on a cluster, from `submit` to `cat` | b1693b6e | |
| 0.3.0 | 7170145 | `0.3.0` |
| 0.4.0 | fe4677d | `0.4.0` |
| 0.5.0 | e5b364f | `0.5.0` |
| 0.6.0 | 6ed12ac | `0.6.0`, and `-fields`, `-open` |
| 0.7.0 | d97f544 | `0.7.0`, and `-fields`, `-open`, `-layers` |
| 0.8.0 | The last commit whose changelog starts with it | `0.8.0`, and `-backup` |

b1693b6e added the node, the coordinator and the leader. The client, the catalogue and `cluster up` were there before it.

## Checks of 0.8.0

These ran at commit 1258f577, on the real programs.

| Check | Result |
|---|---|
| Release 0.7.0 filled five hosts with four nights, merges, takedowns, a rollback, a dataset and a spread table. Then all nodes stopped, and started with 0.8.0 | All nine kept versions read as before and passed `verify`. They bore a night, appends, a view and a backup, and read whole after a machine was destroyed |
| 212 commands and HTTP calls from 0.7.0's manual, before and after that upgrade. Statuses, keys, CDX answers, JSON fields and metrics' names were compared | One differed: the read-only token gets 403 for the list of takedowns, as the changelog says |
| `scripts/quickstart` and the README's commands, on a fresh clone | Passed |
| `make package`, unpacked elsewhere, with the clone deleted | A night of 200 MB equalled GNU sort's output. `backup`, `restore`, `diff` and views worked |
