# Before the exchange

## The problem

No key can move until every node has sorted and the plan is out. In 0.2.0 the links stood idle for a little over a second of
an 8 GB job on 16 nodes, and on 978 machines for 38 s of 221 ([three-terabytes.md](three-terabytes.md)).

## The changes

Each is named by its commit. They were not timed one by one on a cluster; the figures are those of their messages.

| Commit | Why | What it costs |
|---|---|---|
| Leave runs unpacked while the disk keeps up | LZ4 was half of the time that CDX lines took from text to runs | Larger runs. So LZ4 still runs while earlier runs wait for the disk, where memory is short, or where it saves two thirds |
| Let a sort word skip what its key shares with a typical one | URLs of one host go on alike, and each shared word was a pass over their text | A byte of each word, and a comparison with the typical key |
| Read ahead without copying the input a second time | The thread that fills the page cache read into a buffer that nobody used. It now sends the file to `/dev/null` | Nothing known |
| Train the models on the first origin to finish its sort | That origin would only wait for the others. The plan is stored meanwhile | The job's size is a guess. A model that does not fit it is dropped, and charged to the plan |
| Have a second origin train the heads' model | It takes two fifths off the wait where sorts end together | A second call |
| Send half as many samples up the tree | The plan waits for them. A node now passes on two for each range, not four | Coarser splitters |

Staggered first ranges are in [full-links.md](full-links.md), and the sort's pages in [busy-cores.md](busy-cores.md).

## Together

8 GB of `cdx` on 16 nodes, in turns, on a machine busy with other work. This includes all else in 0.3.0. In a third pair the input
seems to have left the page cache, and the plan came after 4.0 s, and 3.3 s for 0.2.0.

| Seconds, two runs | All have sorted | The plan is out |
|---|---|---|
| 0.2.0 | 1.43, 1.54 | 1.55, 1.68 |
| 0.3.0 | 1.00, 1.09 | 1.08, 1.17 |

## Not built

- **Sorting the first ranges first.** The splitters need a pass over all input, which is a good part of the sort.
- **Reading the input past the page cache.** It would spare the kernel a copy and fresh pages, but input that is already cached
  would be read again.
