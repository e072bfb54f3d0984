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
