# Uploads that waited for one node

In 0.5.0, one node that still answered could hold up an upload for minutes. The [last check](fault-testing.md#the-failure) met that by accident.
`tests/faults/stalls.py` now has a case for each way. All times are seconds, on four or five nodes with 40 Mbit/s links, on a shared machine.

| One node | Upload | 0.5.0, one run | Now |
|---|---|---|---|
| Its disk hangs | 24 MiB | over 240 | 6.7, twice |
| The same, under moves to it | 3 MiB | over 240 | 5.3, twice |
| The same, under repairs of six tables | 3 MiB | over 240 | 5.3 and 5.4 |
| It sends at 200 kbit/s | 24 MiB | 184 | 9.6 to 11.4 in ten runs |
| It cannot dial out | 24 MiB | 21 | 9.4 to 11.2 in six runs |
| It cannot be dialled by nodes | 24 MiB | 41 | **41** |
| It leads, and dies with a client in mid-upload | The table's next job | 30 | 7.1, twice |

With every link at 1 Mbit/s, of the client or of the nodes, no byte is sent twice. An upload took 29 s on the nodes' thin links, before and after. On the client's it took 60 s before and 65 s after.

## Causes

- A transfer's only limit was a minute, plus 50 KB a second. The probes that find a paused node are answered by the network's thread, which a hung disk does not stop.
- A mirror, repair or move had no limit at all. Two of them to a hung node took both copy workers of a 64 MiB node, and chunks queued behind them, a minute a try.
- A failed copy was blamed on its target, twice, before its sender. And any success cleared a node, so one that could only receive, or only send, kept getting chunks.

## Options

| Option | Verdict |
|---|---|
| A shorter fixed limit | No. On the thin links above a sound chunk takes up to a minute |
| A second try beside the first | No. It doubles the bytes exactly where links are thin |
| A node whose disk hangs falls silent | No. It still serves reads, and one long sync would cost a job its ranges |
| A stuck copy gives up its worker's place | No. On thin links all copies would, and their memory has no bound |
| **The receiver refuses a page or seal that it has held too long** | Built, in `node/backlog`. Time on the link does not count, and it costs no probes |
| **A transfer is judged by the others of its upload** | Built, in `load/transfers`. It also finds a slow link or a full queue, which the receiver cannot see |
| **Copies to one machine never take a node's last worker** | Built, in `base/workers` |

None of the first four was tried. The sender says how long the receiver may take, since only it knows whether it has a choice: 5 s for a chunk, doubling with each try, and 20 s for any other file.
Refused work goes on, so a seal that was only slow still stores its file. While it is overdue, new pages are refused at once, and later uploads lost no time (0.2 to 0.4 s).

The slow link took three attempts:

| Rule | Slowest of the case's four uploads, in each run |
|---|---|
| The sender is at fault if its target took other copies meanwhile | 16, and the case failed |
| Also, the second partner gets no more time than the first | 9 to 22 in twelve runs, and one failed |
| The end that has trouble with other nodes too is at fault | 9 to 14 in twelve runs |
| Also, a target that lagged rests for four times as long as it took | 10 to 11 in ten runs |

A later check saw 16 to 20 s in 5 of 49 runs, against the case's 15 s. A trace of each transfer showed two causes:

- A chunk could take 4 s to reach the slow node, and its copy from there then waited 7 s more, although other chunks had found the node out meanwhile. Now the first verdict moves them all.
- A copy was given up after 5 s plus four times what the others took. The first copies share their links and take 1.3 s, which made 10 s. Now it must be 5 s slower and four times as slow.

| The case's first load, 48 runs at once | Median | Slowest | Over 15 s |
|---|---|---|---|
| Before | 11.8 | 16.8 | 6 of 48 |
| With the first change alone, run apart from the other two | 10.9 | 15.7 | 1 of 48 |
| With both | 8.5 | 13.3 | 0 of 48 |

## What is left

If nodes cannot dial a node whose own calls get through, the commit of a load waits for the leader to list that node's files. Its heartbeats arrive, so the leader waits until TCP
gives up and a new connection fails, which is 40 s. That lies in how the leader finds failures, and has no case.

A whole job was also tried twice while one disk hung for good. One committed after 26 s, once its recovery files to that node had been refused. The other had not after 60 s. By the source,
`Scheduler::review` orders no recovery file for a raced range until the attempt that lost has returned, and that one hung in its sync. This has no case either.

## A load that dies with the leader

A [killed upload](uploads.md#a-killed-upload-in-the-way) gave way 7 s after its connection closed, but a new leader had no connection to watch, and waited for the pin's 30 s.
It now takes the old leader's connections as closed when it begins to serve. A live client renews within 5 s, and the case checks that such a one keeps its place.

## `load --local` waits

Its calls stay open while a node is silent, and a broken one is made again once the node answers. A node that restarts loads all of its files again. Its threads may then cut other chunks, and a name
must always stand for the same keys, so each try numbers its chunks from a new start.

## The by-heads cases

`night_by_heads_*` held a node's writes from before `submit`, so their fault struck before the exchange. They now slow the links, wait for a finished range, and hold and strike a holder at its next sync. Each night
must finish another range afterwards. That check failed once while the case was written: a holder that had just been emptied had only one range. So the case first waits for it to be filled again.
`stall_nights_*` keep the old timing. They demand a prompt `submit` and the right keys, but not that the night uses its base.
