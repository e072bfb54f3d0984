# Checking leased reads, appends, tokens and views

A model that wrote none of these features checked them on the real program, and read their code. All runs shared a busy machine.

## The promises

| Promise | Check | Result |
|---|---|---|
| A confirmed append is on two machines, and every new read sees it | Seeds | Held, but see bug 1 |
| A post is whole or absent, and its id acts once | Seeds | Held |
| No read is stale or goes back, after a commit, rollback, `rm`, takedown or lift | Seeds | Held |
| No `submit`, `rollback` or `--keep` loses appended lines by default | Seeds | Held |
| A view gives its tables' keys, less their takedowns | Seeds | Held |
| No node accepts a revoked token | Seeds | Held |
| A token does no more than its right and tables allow | 522 requests, over every route, with three rights | Bugs 4 and 5 |
| `--memory` holds, and ids do not fill the leader | Up to 300 writers, 40 tables or keys of 900 KB, at `64M` | Bugs 6 and 7 |
| Appends go on beside a night, an export, `verify`, a drain and a reader that stalls for 50 s | One run of 130 s | Held; the longest post took 2.5 s |
| Memory, files and look-up times stay flat | Two long runs | Held for 16 minutes; bug 2 |
| OutbackCDX's clients need only a new address | pywb's and warcprox's own code | Bug 8 |

## The seeds

    /usr/bin/python3 -m tests.faults crawled_

Eight writers append over HTTP, `/outback` and the command line. Readers on every node use `/keys`, `/cdx`, `/outback` and `cat`, on tables and a view. An operator merges, rolls back, takes down, removes and revokes.
Six faults strike each cluster of 3 to 7 machines, half of them at the leader. Then all power fails, the leader's machine is destroyed, and everything is read.

64 runs of 48 seeds passed, with 20,713 confirmed posts, 292,345 answered look-ups, 2,745 whole reads, 522 rollbacks and 398 revocations. The last 16 ran on 260f4bd0, after the fixes below. The first 19 did not yet revoke tokens or read after a rollback.
One more run failed on the refusal that mends bug 1. The check now accepts that only if a removal explains it, and no later read has the post. With `--skip-fsync`, both seeds that were tried fail.

## The bugs

The seeds found none. Seven came from reading the code and then trying it, and the last from following the manual.

| | Bug | Now |
|---|---|---|
| 1 | After `rm` or `--discard-appended`, a repeat of an append's id succeeded without its lines | Refused: `discarded-append-confirmed` |
| 2 | Each append's replaced version was listed as rolled back. By reading, after four million the list no longer parses, and a table that has had a merge takes no write | Mended, with a unit test |
| 3 | A removed table's `submit` was confirmed again once appends had made the table anew | `removed-job-confirmed-after-appends` |
| 4 | A token that may only append removed a table's repeated lines, by any post to `/outback` | Refused: `append-token-removes-copies` |
| 5 | A takedown of a view counted the keys of tables that the token may not read | It gives no count |
| 6 | 250,000 ids filled a `64M` leader in eight minutes, and it refused every job | Ids may take a 16th of the memory. Appends were refused after 60,862, and a `submit` committed. No test in the suite covers this |
| 7 | Twelve large appends of long keys took 77 MiB of 64 | Open: `appends-of-long-keys` |
| 8 | The manual's address gave 401 to every post, and to warcprox, which sends no password | Posts take a password, and warcprox a cookie |

| Bug 7, with each step added | Highest node, MiB | Runs over 64 |
|---|---|---|
| At first | 77 | 1 of 1 |
| Large appends queue as jobs do | 62 to 71 | 4 of 6 |
| One compaction at a time, and the other changes up to 260f4bd0 | 55 to 67 | 2 of 12 |

The same input as merges took 60 to 65 MiB at the second step, and 50 to 59 before appends were built. Flattening holds several copies of a key outside any budget, so that is where to go on.

For bug 6, dropping ids early would let a retry double its lines. Refusing is safe, but lasts until ids are ten minutes old. Posts without a request id could be forgotten much sooner.

## A long run

Twenty writers posted 100 lines each to four nodes of `256M`, on four shared cores. The table ended with as many lines as were confirmed, 11,004,500, and no look-up was wrong.

| Minute | Largest node, MiB | Files and folders | Median look-up, ms | etcd's file, MiB |
|---|---|---|---|---|
| 1 | 42 | 885 | 3.0 | under 1 |
| 5 | 42 | 929 | 1.5 | 4 |
| 10 | 46 | 834 | 2.6 | 10 |
| 16 | 51 | 1,030 | 1.5 | 14 |

The rate rose from 90 to 140 posts a second, and with it the kept ids. A keeper's log stayed under 6 MiB. etcd's file had not clearly stopped growing.

## Real clients

pywb's `cdx+http` and XML sources, with stand-ins for `warcio` and `surt`, got the expected captures in 227 of 230 queries on 23 awkward URLs. warcprox found 22 of the 23.
All misses were for a URL that ends in `*`, which OutbackCDX's source takes as a prefix too.

## Not checked

- An hour of appends, or more than seven machines, so no sharing of cached views among over 16 nodes.
- Clocks that jump or freeze, and machines restored with their memory.
- `/outback/delete`, a view's pages and exports, and `restore`, under faults.
- Whole replays in pywb, OpenWayback, and a running OutbackCDX to compare with.
