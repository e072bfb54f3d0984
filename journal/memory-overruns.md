# Three ways past `--memory 64M`

Peaks are the highest `VmHWM` of any node, on a machine under other load. `tests/test_memory.py` has each case.

## Threads

73 MiB was reported for three jobs with `--threads 8`. In twelve trials I reached 56 MiB, but the same jobs took 40 MiB with one
thread, although a node this small sorts on one thread either way. The difference was the allocator's arenas, one a
thread: each keeps its own peak. With one arena for each 256 MiB, 32 threads take 40 MiB against one thread's 37. Before, it was
55 against 39.

## Keys of 1 MiB, read over HTTP during three jobs

| Change, each on top of the last | Peaks, MiB |
|---|---|
| 0.3.0, with two readers | 64.6, 63.7 |
| A read drops its batch before the next comes, fetches no batch ahead of a swollen one, and writes a long key without a copy; four look-ups besides | 67, 62 |
| One arena | 51 to 70, over 64 in two runs of eight |
| 4 MiB less for spill buffers on the smallest nodes | 53 to 71, over 64 in one run of six |
| Training counted, and the heap trimmed before a sort | 47 to 59 in twelve runs |

I blamed the readers for too long. A heap profile showed about 12 MiB for four of them, and 19.5 MB for training a text model on a
sample of 406 KB. The budget assumed ten times the sample, which holds for text and not for random bytes, and it let one job
train beside another's sort. Training now borrows the sort's memory, or else takes a sample that fits the unassigned eighth. A
job alone trains after its sort, so it keeps its sample.

## A million parts

`GET /v1/tables/NAME` built a JSON tree of all parts: 797 MiB. It now streams them, 8,192 at a time, in 24 MiB. So does cutting a
range again from its spread copy, and finding one part.

## Long keys, and the leader

Keys near the limit of 1 MiB stay within the budget too. A merge whose inputs' longest records outgrow its share runs
in several passes, and a source merges its runs with long keys down to a few. Joining heads to tails and rebuilding hold one key for
all slices. A packet that a long key has swollen crosses in pieces, and ranges with long keys take turns at writing.

The leader also holds what it knows of every node and file. Where that may take a quarter of `--memory`, as among more
than 512 nodes of 64 MiB, its node owns no ranges.

## Holes in the heap

With the new stored form, three jobs on the longest keys took a full leader to 62 to 66 MiB, and its followers to 56. About 15 MiB of each is the program's own pages. Each row is three runs of five rounds.

| Change | The leader's peak, MiB |
|---|---|
| The three caches get a 64th of the shared memory each, out of the spill buffers' quarter. And the unused pages of the codecs' workspaces are given back | 62, 64, 66 |
| The smaller caches, and the heap is trimmed whenever the process is near its limit and has grown by a 64th of it | 58, 59, 60 |

A heap profile showed 10 MB of workspaces that are sized for the worst case, so they were the first guess. Giving their pages back gained nothing, and was not kept. What helped was the holes that long keys leave: they stay resident,
and a sort maps pages of its own. The heap had been trimmed before each sort, but not while other jobs went on beside it.

## The program's own pages

`test_huge_keys_are_read_over_http_during_three_jobs[huge]` still passed 64 MiB in one run of 14, on a busy machine. A list of the live blocks at 62 MiB showed no large
one to remove: 33 MiB lay with over twenty callers, each with a key or two of 1 MiB. But 18 MiB were mapped files, and 15 of those the program, nearly whole, since the kernel maps
the neighbours of every page that is touched. A trim near the limit now unmaps the program's read-only pages too, and those in use come back from the page cache.

| | Highest peak, MiB | The test's time, run side by side |
|---|---|---|
| Before, 14 runs | 52 to 64 | 52 to 59 s |
| After, 20 runs | 43 to 51 | 48 to 56 s |

This lowers the resident size, which `--memory` bounds. The live heap is no smaller, and the kernel could always have evicted those pages, so a node under a cgroup's limit gains little.
Fewer copies of each long key would be the next step.
