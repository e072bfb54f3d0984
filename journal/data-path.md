# A key's path, and the CPU that it takes

On one-core machines the core was full and the link was not. The goal was half of release 0.4.0's CPU to commit, and 0.6 of it until mirrored.
**The result is about 0.7 and 0.75, so both were missed.**

The keys are the second generator's. *Real machines* have one core, 4 GiB and 100 Mbit/s, and each figure from them is one run. The test machine was
heavily loaded, and identical runs on it differed by up to a third. Small changes were therefore judged by counts, or by running both builds at once on one core.

## Results

CPU is that of the node's process, in user and kernel mode.

| 32 real machines, 2.6 GB of URLs each, 44 s of link time | Commit, s | Mirrored, s | Median node's CPU to commit, s | Until mirrored | In all / N |
|---|---|---|---|---|---|
| 0.4.0 | 78.2 | 139.9 | 47.9 | 66.7 | 0.410 |
| Changes 1 to 5 below, and the new exchange | 66.9 | 119.0 | 36.0 | 52.3 | 0.409 |
| And 6 to 9 | 63.8 | 114.8 | 33.7 | 49.8 | 0.408 |
| Two later builds with the same path | 65.5, 65.1 | 116.2, 116.2 | 34.8, 34.2 | 50.2, 49.9 | 0.409 |

Change 10 came after those runs. The rig below has all ten: 16 nodes, 4 GB, medians of three, with 13 to 45% of its cores taken by other work.

| Keys | Build | Commit, s | Link, s | All nodes' CPU to commit, s | Until mirrored | In all / N |
|---|---|---|---|---|---|---|
| `urls` | 0.4.0 | 9.0 (8.9-9.4) | 4.9 | 118 | 187 | 0.447 |
| | Now | 7.3 (7.2-7.8) | 4.7 | 88 | 136 | 0.437 |
| `cdx` | 0.4.0 | 6.5 (6.3-6.9) | 3.1 | 89 | 143 | 0.290 |
| | Now | 6.0 (5.8-7.7) | 3.0 | 76 | 113 | 0.286 |

Jobs with no cap on the links were not timed.

## The path and its roofline

This is the path of a key that travels whole. `build/roofline` times each pass alone on one core, here on 125 MB in one run, in seconds a GB.

| Step | Where the key is copied | `urls` | `cdx` |
|---|---|---|---|
| Read, find line ends, and digest at both ends | From the page cache to the sort's chunk | 1.16 | 0.92 |
| Sort, and write a run | To a block, and from there to the disk | 2.15 | 1.36 |
| Read the slice from the runs | To a decoder, and its suffix to a packet | 0.33 | 0.27 |
| Pack with the text model | From here on it is a fifth of its size | 2.62 | 1.45 |
| Encrypt and decrypt | To a reply, TLS records and a socket, and back out to a spill buffer | 0.18 | 0.08 |
| Unpack | To the packet's text, and from there to a spill buffer | 1.21 | 0.70 |
| Merge 16 slices | To the merge's current key | 0.76 | 0.47 |
| Write the segment | To a block, which is Huffman coded or compressed | 1.22 | 2.22 |
| **To commit** | | **9.6** | **7.5** |
| Read the segment, pack its tight copy, and send that | | 4.2 | 2.7 |

A real machine now takes 13.0 s a GB of URLs to commit, where 0.4.0 took 18.4. Half of 0.4.0 is 9.2, which is below the sum of the passes, before any system call.
So the goal needs a pass to be dropped. No pass could be dropped without more bytes: see "Not built". On URLs the sum is no lower than
[it was](roofline.md), when it was measured on a quiet machine. Among few origins, the gain therefore came mostly from outside the passes.

## What each change gains

| | Change | Why | Gain |
|---|---|---|---|
| 1 | Runs and segments that would crowd the page cache use direct I/O, and one request reads a slice from all runs | On a virtual machine, a page that was not used lately costs about 4 s a GB | With 2: the slowest of 32 real machines sorts in 8.2 s, not 18.6 |
| 2 | Input is read ahead only as far as waiting for the disk has cost | Pages for a whole chunk are fresh too | 1.2 s of an 8.6 s sort |
| 3 | A range's slices are merged in one pass, in groups of 32 | One tree of 800 inputs returns to each after it has left the cache | With 4: among 800 origins the exchange takes 9.1 s a GB of `urls`, not 12.1, and 15.7 of `cdx`, not 17.9 |
| 4 | Model version 5 codes symbols with a trained automaton and tANS. Long values of CDXJ lines become words | A symbol takes one look-up, where context trees took several | Also 1% fewer bytes. Not timed apart from 3 |
| 5 | A tight copy is sent as it is made, in pages of 128 KiB | It went through a draft file, and each page costs half a dozen thread switches | A seventh of the mirror's CPU |
| 6 | A socket wakes its reader only for the rest of a frame (`SO_RCVLOWAT`) | On a thin link each read took about 5 KB | A rig node with 500 MB makes 16,000 reads, not 41,000, and 58,000 thread switches, not 90,000 |
| 7 | Any job over 32 MB a node sends whole keys, or long CDX heads, where the bound pays | Heads take a second pass and several rounds | One run on the rig: 81 CPU s to commit, not 97, on `urls`, and 59, not 72, on `cdx`. 2% fewer bytes to commit, but those counted as sorting rise from 0.08 N to 0.21 N on `urls` |
| 8 | Freed blocks are kept by size class, in front of malloc | glibc walks sorted lists of free blocks, with a cache miss at each step. Among 272 real machines that was 8% of the process | `_int_malloc` fell from 1.8% to 0.9% among 40 small nodes |
| 9 | Owners leave an eighth of the spill budget for replies, and a large range borrows the idle sort's memory | Among 800 origins a range unpacks to 200 MB or more. With the budget used up, each reply needs a scratch file | Not measured: only a job of that size uses the budget up |
| 10 | The scrubber waits out a file's share of idle time before it reads the file, not after | See below | 272 real machines commit 1 TB in 110 s, not 128, and a median node spends 10.5 s in the kernel, not 15.4. The two builds also differ in the leader |

Changes 3 and 4 were timed with `build/exchange_cpu FILE 800 1 DIR whole model` on 375 MB, beside commit 4e01a10 on one core (medians of three).

The text model is given up for a cheaper code only where links are fast and cores are full. Over a real network, the kernel takes more CPU for the added bytes than that code saves.

### The scrubber

On 32 real machines, nodes spent 4 s at up to 70% kernel time just as the exchange began. The first guess was the input's pages, and the second was scratch files. But the
profile put the time in `_copy_to_iter` on the main thread, which does neither. A node that waits for the plan has no task, so the scrubber started on its next file. That was
the source, which stands for all of the node's runs, and it read them through the page cache at a higher priority than the job's. The rate of 4 MB/s was kept only by resting afterwards.
Among 272 machines the same happened whenever a slow node owned no range, and every other node then waited for that node's slices.

## What failed

| Try | Result | Commit |
|---|---|---|
| Codes of four bytes in the origin's loser tree, as the owner's merge has | The origins' side took 26.1 s over three rounds, against 25.8 | 4f00aec |
| Fetching the lexicon's tables ahead of packing | Looking up words took 1,375 samples, against 1,315 | 98e9bee |
| Packets of 256 KiB among 16 nodes, not 64 | A third fewer calls, but 1.7 to 1.9 times the resent segments and a later commit, in one noisy run for each kind of keys | None: one constant in `node/limits.h` |

## Not built

- **The mirror as a copy of what crossed the wire.** Slices are packed apart, and a tight copy is one sorted file, so the mirror would have to be stored as slices and merged by every reader.
- **Segments packed with the job's model,** so that the mirror is a plain copy. That moves about 3 s a GB from after the commit to before it, and slows every read.
- **Direct reads of the input.** Once its chunk has its pages, the sort spends 15% of its time in the kernel, so under a second can be won.
- **Another allocator,** such as mimalloc. Its heap for each thread would need the smallest nodes' memory to be measured anew.
- **A flat table for the numbers of the model's copies,** which would delete most of `text/context_tree_training.cpp`. Its cost in bytes on real keys is not known.
