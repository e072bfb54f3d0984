# How tails and copies are handled

## The problem

A job commits only with two durable copies, so every key must cross the network once. Sorting may move at most
2 D, which on index lines is a sixth of the input. The usual design sends each key to its owner and then to the
owner's replica, and so twice.

## Options

"Modelled" is the starting design's model: 2 GB, 16 origins, zstd level 1, no framing. "Measured" is the real
system on 16 nodes, from its report.

| Option | Modelled, `urls` / `cdx` | Measured | Verdict |
|---|---|---|---|
| Runs stay as copy one, heads fix the order, tails make copy two | 0.371 / 0.289 N | With zstd 1 alone, `urls`: 0.352 N at 8 GB. With the text model: 0.246 / 0.191 N | **Chosen** |
| Whole keys once, all counted as sorting | 0.359 / 0.266 N, which is 3.4 D on `cdx` | `three-terabytes.md` has it for URLs, and `finding-heads.md` for other keys: 2.1 D on `cdx` and 7.6 D on `tails` | Breaks the bound |
| Heads, then tails to two holders before commit | 0.686 / 0.519 N | As `--mirror before-commit`; see `mirror-modes.md`. A mirror added 0.344 / 0.268 N | Kept as an option |
| Tails stay at the origin and a partner; commit only the order | As the first | Not built | Every reader would pay for the shuffle |
| Merged heads, not runs, in copy one | 0.53 against 0.43 N at 1,000 origins | Not built | More bytes |

## The baseline

The first commit that did the main job is b1693b6, tagged `baseline`. On loopback, with 16 nodes, 2 GB and the
machine heavily loaded, single runs:

| Input | Wire | Sorting bytes | Seconds |
|---|---|---|---|
| `urls` | 0.275 N | 0.195 D | 4.98 |
| `cdx` | 0.201 N | 0.397 D | 2.94 |

Its leader crashed when a table was replaced. Two classes in different folders were both named `Keeper`, and
the linker merged their destructors. The lint script now refuses such twins.

## Decisions on the way

**A range is never split again.** The starting design split a range that outgrew memory. A new splitter must
reach every origin, and one of 1 MiB to 1,000 origins is more than the range has earned. So both ends work on
tapes, which spill, and a range of any size takes the same path. The price is that a bad splitter is never
corrected, which shows in the balance of small sorted inputs (up to 1.9 times the mean, until the limit on intake in `limits.md`).

**Runs are merged as slices are read.** A merge pass after sorting would keep the links idle for longer. Opening
slices across the runs took 7% of a node's CPU at 125 MB a node.

**Counts travel with the tails.** They decide no order, and a one-byte key cannot pay for them as sorting.

**A degraded read is a repair.** The node with a range's spare rebuilds the segment, and the reader reads that.
There is one code path, but a lost part of a spread table is unreadable until its rebuild ends.

**Locations are not in the catalogue.** They come from inventories, so mirroring and repair write nothing
there, and a new leader needs no saved progress.

## How far ahead to send

2 GB, 16 nodes. Heads end after a word. Bytes are the total on the wire, with sorting bytes beside them.

| First head beyond the least | First tie | Training sample | `urls` | `cdx` |
|---|---|---|---|---|
| 3 B, cut anywhere (baseline) | 16 B | 1.5 MB | 0.275 N, 0.195 D | 0.201 N, 0.397 D |
| 3 B | 16 B | 1.5 MB | 0.267 N, 0.199 D | 0.197 N, 0.376 D |
| 6 B | 16 B | 1.5 MB | 0.263 N, 0.189 D | 0.196 N, 0.346 D |
| 3 B | 256 B | 1.5 MB | 0.253 N, 0.260 D | 0.199 N, 0.508 D |
| 3 B | 16 B | 5 MB | 0.259 N, 0.193 D | 0.191 N, 0.353 D |
| **6 B** | **the whole key, if its share of the credit allows** | **5 MB** | **0.246 N, 0.218 D** | |

The wrong guess was that sending ahead costs nothing in total. Each cut costs: a piece is packed without what
came before it, and needs its own terminator. Fewer cuts are fewer bytes.
