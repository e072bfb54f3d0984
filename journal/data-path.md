# A key's path, and the CPU that it takes

On one-core machines the core was full and the link was not. The goal was half of release 0.4.0's CPU to commit, and 0.6 of it until mirrored.
**The result in 0.5.0 was about 0.7 and 0.75, so both were missed.** [A second round](#the-second-round) took 5 to 8% off the exchange of URLs, and about a fifth off that of CDX lines.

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

## The second round

The test machine has no counters of instructions or cycles, and its cores are shared. So both builds ran at once on one core, started together, and each figure is the mean over the same seconds.
Passes that had not changed then agree within 2%, though all times move by half from minute to minute. `perf record` slows its own side by a tenth or more, and must be left off.

### Each pass beside its floor

Seconds a GB of input, from one run of `build/roofline` on 125 MB. A *floor* is what the pass's unavoidable work costs at a rate that was measured here:

- The kernel copies a byte in 0.3 ns, and a byte that is written costs as much again in pages.
- A core of 3 GHz runs 20 independent instructions a nanosecond, or 12 while its sibling is busy. The floors take 12, and the instructions in the disassembly of the inner loops.

A URL has 99 bytes and 12 fields, and a CDX line 385 and 17.

| Pass | `urls`: 0.5.0 | Now | Floor | `cdx`: 0.5.0 | Now | Floor | The floor counts |
|---|---|---|---|---|---|---|---|
| Read, and find line ends | 0.59 | 0.59 | 0.3 | 0.40 | 0.40 | 0.3 | One copy |
| Digest, at each end, from cold memory | 0.75 | 0.75 | | 0.26 | 0.27 | | Not worked out. In a job both ends together take 0.5 on `urls` |
| Sort, and write a run | 2.14 | 2.14 | 0.4 | 1.48 | 1.48 | 0.6 | Only writing 0.69 N and 0.95 N |
| Read a run | 0.25 | 0.25 | 0.2 | 0.30 | 0.30 | 0.3 | One copy |
| Pack | 1.72 | 1.57 | 1.0 | 2.05 | 1.90 | 0.4 | About 100 instructions a field, as if all were words |
| Unpack | 0.81 | 0.80 | 0.5 | 0.86 | 0.83 | 0.2 | About 50 |
| Read and merge 16 | 0.67 | 0.61 | 0.2 | 0.61 | 0.51 | 0.3 | One copy |
| Read a run, and write a segment | 1.12 | 1.10 | 0.5 | 2.57 | 1.68 | 0.5 | Only reading and writing |
| Read a segment | 0.59 | 0.59 | 0.5 | 0.64 | 0.60 | 0.3 | One copy, and about 6.5 instructions a byte in zstd's Huffman decoder |
| Write a tight copy | 3.49 | 3.08 | 1.6 | 2.83 | 2.54 | 0.8 | Reading, packing and writing |
| Read a tight copy | 1.61 | 1.45 | 0.6 | 1.55 | 1.46 | 0.3 | One copy, and unpacking |

These floors are low for the sort and for CDX lines, whose digests, phrases and spelled words they leave out. They bound this design, and not the problem.

The whole exchange, by `build/exchange_cpu FILE ORIGINS RANGES DIR WAY model`, in means of four runs. The wire's bytes were the same to four places.

| Keys, origins, way | 0.5.0 | Now | Ratio |
|---|---|---|---|
| `urls`, 8, whole | 5.93 | 5.45 | 0.92 |
| `urls`, 400, whole | 7.45 | 6.96 | 0.94 |
| Real URLs, 8, whole | 5.88 | 5.61 | 0.95 |
| `cdx`, 8, heads | 7.61 | 5.96 | 0.78 |
| `cdx`, 300, heads | 8.26 | 6.64 | 0.81 |
| `captures`, 8, whole | 7.18 | 5.98 | 0.83 |

On a rig of 8 nodes with 2 GB, other work kept the machine's load near 50. Medians of three, in CPU seconds to commit and until mirrored. The last column also has that day's changes outside these passes.

| Keys | 0.4.0 | 0.5.0 | At 220b500, before its last rebase |
|---|---|---|---|
| `urls` | 48.4, 74.0 | 38.6, 57.7 | 37.6, 57.2 |
| `cdx` | 35.4, 53.6 | 30.8, 44.9 | 29.8, 45.5 |

So a whole job shows only 3% to commit, which is within that rig's noise, and nothing until mirrored.

**Why half is out of reach this way.** On a rig of 8 nodes, 0.5.0 took 23 s a GB of URLs to commit, under `perf`. Only 13 were in user mode, 4.6 of those in the text model, and no function had over 1.2.
The rig's network took 4, and fresh pages for the page cache 2.6, which in another run cost next to nothing. Half of 0.4.0 needs a third of the whole to go.

### What each change gains

| Change | Why | Gain |
|---|---|---|
| [A codec for blocks of CDX lines](field-codec.md) | zstd spent 1.3 s a GB on coding the repeats that we had found | The exchange takes 9% less on `cdx`, and 4% on `captures`. Segments are 2 to 11% smaller |
| Eight fields are described at once, with AVX-512 VBMI | Looking up words took 64 instructions a field | Packing takes 11% less on `urls`, and 5 to 6% on the others. Nothing without VBMI |
| The loser tree copies no views, and has all leaves at one depth | A view that was stored as two words was loaded as one vector, which waits for both. That was a fifth of the tree's samples | Reading and merging 16 runs takes 8 to 9% less |
| The owner's merge hands whole keys to the segment | The writer compared and copied each again | 5 to 9% of merging and writing URLs |
| Readers fetch all of a long record ahead; `ranges::copy` is gone from hot paths | They fetched two lines of six. With libstdc++ 12 that copy is a loop, which was half of unfolding | Together with vectors in the fold: 9% of the exchange on `cdx` |
| Tight blocks are put together from suffixes | Each key was rebuilt in a string, only to be cut again | Reading a tight copy of URLs takes 9 to 11% less |
| Six fewer instructions for each unpacked word | | 2 to 3% of unpacking in one run, and 1 to 3% in the table above |

### What failed

**The wrong guess was that the model waits for memory.** Its samples lie on the loads from its tables. But on a text of 2 KB repeated, whose words all fit the first cache, each loop took about the same share.

| Try | Result | Commit |
|---|---|---|
| A software pipeline for looking up words, with one load a symbol in the automaton | Packing took 7 to 17% more; the automaton's change alone, 2% more at the origins | 736f7f7 |
| Finding a batch of words before unpacking writes any | 5 to 9% more on generated keys, and 5% less on real URLs | 736f7f7 |
| Taking a field's last byte for its separator | 4% less on `urls`, but 3 to 11% more on CDX lines and real URLs | 75105d6 |
| Working out symbols and joining their codes with vectors | 1 to 2% less, for 30 lines | None |
| Recovery files in blocks of 64 KiB, so that the codec for fields could stay small | 2% more bytes on real URLs, where such a file is sent as it is | 86603d9 |
| Listing fields with VBMI2, and predicting the next phrase | Between 5% less and no change | None |

### Not built

- **A vector code in place of Huffman's for URL segments.** zstd's decoder is over half of reading one. Two classes of fixed width would decode with a few shuffles, but we estimate a tenth more bytes for every `cat`.
- **Direct I/O on a first night whose runs fit the cache.** It costs 0.13 s a GB to write and 0.2 to read, against 0.3 and 0.1 with warm pages and 2.6 with fresh ones. But the sort would then wait for the disk.
