# Appends

## The problem

Twenty writers got 1.2 merges a second. Each pushed last night's version out of `--keep`, and the next `submit` erased it.

## The options

| Option | Verdict |
|---|---|
| Each post is an upload, and the leader joins those that wait | Not built: two writes to the catalogue and two synced files a post |
| **Posts wait in the memory of the leader's node, and all go as one merge** | Chosen. Nothing is confirmed before that merge commits, so faults need no new handling |
| A log, and a table in memory | Not built. Readers, repairs and D would each need a second path |

The node that groups is an ordinary client of the leader, so two of them do no harm. After a group it waits a moment for the writers that it has just answered.
Otherwise they would fall into two groups that take turns.

**Only once.** A post's id is written with its commit. Ids are dropped after ten minutes, and a post may lie longer than that in a paused node's socket.
So it carries the count of commits at its first sending, and is refused if any record since then is gone. A limit on its age would have needed clocks.

## What each step gained

`python3 -m bench.appends`: 16 nodes on loopback, not pinned, 100 lines a post. Posts a second.

| Step | Machine | 20 writers | 400 writers |
|---|---|---|---|
| Groups, on the old merge | busy | 10 | 127 |
| [Bundled commands](bundled-commands.md) and bundled deltas, together | busy | 30 | 470 |
| The same code, on a table of 1 GB | quiet | 129 (80-135) | 878 (846-902) |
| [Two writes to the catalogue a group](small-merges.md), and smaller changes; 500 MB | quiet | 218 (213-227) | 1,079 (1,076-1,126) |

On a memory-backed disk the second row's code gave 126, which showed that syncs in a row were the limit.

A group writes a delta for each range that it touches, so with 8,000 ranges the rate was 38, on the busy machine. One delta for all of a holder's ranges, or the log, is the next step.

## OutbackCDX

Its queries are rewritten as the CDX server's, and the lines are worded anew, so seeks, views and takedowns come with no further code.
A repeated line is stored once by `-u`. [A tester](checking-reads-and-appends.md) found that this let a token that may only append drop a table's older duplicates, which is now refused.
