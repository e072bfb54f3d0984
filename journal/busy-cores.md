# When the cores are the limit

## The problem

With no cap on the links, 2 GB of `urls` on 16 one-core nodes should take about 1 s with `--optimize cpu` and
1.6 to 1.8 s by default, as DuckDB's time varies. It took about 1.5 and 2.3 s. The profiles were flat. With `--optimize cpu` the kernel had a third
of the busy time and copies a tenth, and no function of ours had over 3%.

All times here are from a machine with other work on its other cores, so they move by a tenth. Each row's variants
ran in turns. release-0.3.0.md has the quiet figures.

## `--optimize cpu`

| Variant | Seconds | Wire / N | Sort bytes / D |
|---|---|---|---|
| Heads and tails, unpacked | 1.47, 1.53 | 0.69 | 0.75 |
| The same in a third as many ranges | 1.42, 1.49 | 0.70 | 0.75 |
| Whole keys, unpacked, with the ledger switched off | 1.33, 1.46 | 0.68 | 1.55 |
| Whole keys; LZ4 for the packets that the ledger cannot pay for unpacked | 1.54, 1.74 | 0.67 | 1.04 |
| **Whole keys; quick zstd for those packets** | 1.30, 1.38 | 0.54 | 1.16 |
| The same in a third as many ranges | 1.40, 1.49 | 0.56 | 1.24 |

LZ4 was the guess. It sent nearly as much as no packing did, as if many slices still could not pay and went again as
heads. Packing only what is owed keeps the bound, and was no slower than breaking it.

## The default

| Variant | Seconds | Wire / N | Sort bytes / D |
|---|---|---|---|
| At least a quarter of replies get the model, and the share falls 0.12 each 200 ms | 2.27, 2.36 | 0.286 | 0.25 |
| No least share, and growing steps each 100 ms | 2.08, 2.14 | 0.355 | 0.32 |
| The same with quick zstd for level 1 | 1.95, 2.16 | 0.367 | 0.33 |
| The same with level 1, in half as many ranges | 1.97, 2.20 | 0.352 | 0.30 |
| Quick zstd for tails and spares only, and steeper steps | 1.89, 2.00 | 0.372 | 0.32 |
| **Level 1, the steeper steps, and a least share of a sixteenth** | 2.04, 2.04, 2.30 | 0.354 | 0.32 |
| The same with ThinLTO | 1.97, 1.98, 1.99 | 0.353 | 0.32 |

Quick zstd leaves too little room under the goal of 0.38 N. Fewer ranges would put more in flight when a fault
strikes. ThinLTO gave about 3% in both modes, and each of some thirty programs would link slowly, so it was left out.

Short periods had a price that was not foreseen. At 100 Mbit/s cores idle a quarter of the time, but not in every
100 ms, and each busy period cost bytes: 8 GB of `cdx` sent 0.162 N, though its spares had just become smaller. Now
the level may rise above a full share, and two busy periods change nothing. That gave 0.156 N, though two of the three final runs
were back at 0.161 N or more, and took 9.5 s against 8.8. Their cause was not found.

What is left between the two modes is, by estimate from the profiles: packing for the wire 0.2 s, packing segments
0.17 s, the rounds of heads 0.2 s, and 0.09 s of waiting for the models. Unpacked segments would nearly double a
table's disk and its mirror on a fast link. Whole keys would pass the goal for sorting bytes. Neither suits a default.

## Less CPU for each byte (0.3.0)

On 978 slow machines the cores were the limit too ([three-terabytes.md](three-terabytes.md)), and there every byte on
the wire costs CPU in a tunnel. So the exchange had to get cheaper without sending more.

A key was packed twice and unpacked once. In a default job zstd had over a quarter of the busy time.
zstd's search is slowest on just the keys where it gains least: their repeats are a syllable or two long.

The machine was shared, and its speed moved by a factor of two from minute to minute. So only figures in one row, or
from one run in turns, can be compared. `build/exchange_cpu` runs origins and owners in one process; below, the old and
the new build shared one core at the same time. Its keys were a 104 MB stretch of 8 GB of `urls`, and 172 MB of `cdx`.

| CPU s a GB, without network or spares | 0.2.0 | 0.3.0 | Wire / N | Stored / N |
|---|---|---|---|---|
| `urls`, 1,000 whole slices, busy cores | 20.1 | **8.4** | 0.431 to 0.352 | 0.388 to 0.440 |
| The same with the text model | 24.8 | 21.8 | 0.255 | 0.388 to 0.440 |
| `urls`, 16 origins, heads, busy cores | 19.5 | **11.7** | 0.387 to 0.320 | 0.381 to 0.432 |
| `urls`, 16 origins, `--optimize cpu` | 7.7 | 5.8 | 0.500 to 0.534 | 0.626 to 0.637 |
| `cdx`, 16 origins, heads, text model | 15.0 | 14.1 | 0.160 to 0.161 | 0.289 to 0.292 |
| Real URLs, 4 origins, heads, busy cores | 4.9 | 4.8 | 0.100 | 0.074 to 0.078 |

Sharing a core is harder on the build that needs more cache. On a core each, the first row was 15.9 against 8.4 s with
the new codecs alone. **Keys with long repeats gain next to nothing**, as they keep zstd.

### The wire: a chain code

`src/text/chain_code.h` is an automaton of 128 states, each with a prefix code for the next byte. It is trained with the
text model and takes 4 KB. It is kept only if it beats zstd level 1 on unseen text. A 2 KB probe with LZ4 sends a block
that repeats itself to zstd after all.

| Front-coded text in blocks of 64 KB | `urls` | Real URLs | ns a byte to pack, to unpack |
|---|---|---|---|
| zstd level 1 | 0.540 | **0.369** | 4.0, 0.9 |
| Entropy of a byte alone; after one byte; after two | 0.655; 0.518; 0.421 | 0.645; 0.484; 0.368 | |
| 64 states | 0.466 | 0.463 | |
| **128 states**, 4 rounds on 256 KB: 6 ms | **0.448** | 0.442 | 1.0, 0.8 |
| The same, 8 rounds on 1 MB: 48 ms. **For long jobs** | 0.435 | 0.435 | |
| The same, 16 rounds | 0.436 | 0.436 | |
| 256 states, 4 rounds on 256 KB | 0.447 | 0.436 | |

The first packer put each code as it found it, and took a third of zstd's time. Rows of 256 codes were suspected of
sharing cache sets, but turning the table round gave no clear gain. Finding a stretch of codes first and joining them four
at a time with vectors brought it to a quarter.

### The disk: Huffman codes alone

A segment's block gets zstd's Huffman codes with no search, unless the same probe finds repeats. That costs an eighth
more disk on `urls`. No packing at all would cost two thirds more, and on a machine with 4 GiB it would push runs out of
the page cache. Storing what arrived would tie a table to its job's models, which readers do not have. Repacking in idle
time would give an immutable file a second form. Neither was built. An order tries the slow coders only if it has under
3 bits an entry.

### The merge

With 1,000 slices the loser tree had 18% of the time, and over half of that was waiting for keys' bytes.

| Owner's merge and segment, over the origins' time in the same run | |
|---|---|
| One merge of 1,000 | 1.3 on a quiet core, 1.5 on a shared one |
| The same on huge pages | 1.5, shared: so the misses are of the cache, not of the page tables |
| Two levels of 40, both after the last slice | 1.2, on either |

**Slices are now joined 32 at a time as they arrive**, while they are still in the cache. With the other changes for each
key, the owner's 7.1 s a GB became 5.4. Those changes: appends are inlined, an origin copies a key once for its head and
tail, and a tie round no longer touches the texts that it passes over, which had been 5% on `cdx`.

### When to give up the text model

| Model against zstd level 1, whole exchange, one core | CPU s a GB | Wire / N |
|---|---|---|
| `cdx`: its model looks for no copies | 12.8 against 11.1 | 0.160 against 0.257 |
| Real URLs: theirs does | 9.8 against 5.5 | 0.077 against 0.100 |

So a model without copies is now kept however busy the cores are, unless there is a chain code. Beside a chain code the
model starts off, and waits for idle time. The share used to count at most 15% of a period as idle, and stepped down
hard after each busy one. With cores 10 to 25% idle, `cdx` then sent 0.209 N where the model sends 0.16. Now all idle
time counts. The two rules on queues became one: after a request has waited 250 ms, no reply gets the model.

### Slices and packets

| `--optimize cpu`, 8 nodes, 1 GB: CPU s a GB, median of three | Packets of 64 KB | Of 256 KB |
|---|---|---|
| 512 ranges | 11.5 | 11.1 |
| 192 ranges | 10.6 | **10.3** |
| 128 ranges | | 10.6 |

That mode got slices and packets of 256 KB. By default, half as many ranges took 2.30 s against 2.45, but a fault
would cost more, so that stays. ThinLTO was not tried again; the calls that it would inline now are inlined.

## End to end (0.3.0)

The changes above took 2 GB of `urls` from 2.00 to 1.48 s by default, and from 1.19 to 1.09 s with `--optimize cpu` (medians of three).
Other work on the machine moved all times by up to a third, so again only variants that ran in turns compare.

With `--optimize cpu` the kernel had 45% of the busy time: 9% to clear the sort's pages, 9% to write files, 8% to read them, 7% for
TCP and 4% for the heap's page faults. No function of ours had over 5%.

| Variant | Result | Kept |
|---|---|---|
| Copies and comparisons of keys with AVX-512 masks, to spare `memmove`'s branches | `exchange_cpu`: 2.02 to 2.08, 4.45 to 4.84 and 4.01 to 3.94 s a GB. **The guess was wrong** | No, and not committed |
| `--optimize cpu`, 8 ranges at once; 3; 3 with slices of 512 KB; 4 with those; 8 with those | 0.73; 0.66; 0.64; 0.69; 0.72 s after the plan (medians of seven) | Four, as a real disk's syncs need cover |
| By default, slices of 128 KB; 256 KB, 4 at once; 512 KB in larger packets, 3 at once | 1.56; 1.37; 1.30 s (medians of five) | No: see below |
| First heads 14 bytes beyond the least, not 6 | 1.30 to 1.18 s after the plan, and fewer sorting bytes | Where it pays: see below |
| 3 or 12 runs, not 6; blocks of 8 KiB; one serving thread; `SCHED_BATCH`; huge pages for the heap; no bound on bytes under way | None clearly better than 0.72-0.95 s | No |
| Ranges at the same priority as serving | 1.51 to 1.88 s | No |

**Larger slices lose on thin links.** At 100 Mbit/s the same 2 GB took 3.52 to 3.59 s with slices of 256 KB, against 3.36 s. A plan does
not know the links' speed, and the default is for thin ones.

**Longer first heads cost fewer sorting bytes**, as each tie is a round in which a head grows generously. At 100 Mbit/s, 6, 10, 14 and 20
bytes gave 0.232, 0.212, 0.213 and 0.231 D, at the same total. The first try sent 4% more in all, because the models were still trained
on short heads. On random tails every further byte would be waste, so the length follows how much LCPs vary within the slice. `tails` stayed
at 0.35 D, and uncapped `urls` fell from 0.289 to 0.257 D.

**Needless races** had taken uncapped `cdx` to 0.65-0.73 D, over its goal of 0.62. An owner with under half of the mean work done was
raced at once, but with ten ranges a node, eight of which end together, that was any owner. Pace now counts only after the
silence limit: 0.45 D, and no races.

**Huge pages were the slow ones.** Clearing one takes 0.03 s a GB, and small pages 0.3. But on a fresh cluster it took about 3 s a GB,
probably because the host takes free huge pages away from this virtual machine.

| Seconds until all have sorted | 2 GB of `urls` | 8 GB of `cdx` |
|---|---|---|
| Huge pages | 0.32-0.36 | 0.98-1.04 |
| Small pages | 0.27-0.30 | 0.85-0.89 |
| Huge pages, and twice as many runs | 0.29-0.30 | 0.79-0.95 |
| Later: huge pages; **small ones once a huge one has been slow** | 0.36-0.46; **0.29-0.33** | |

More runs would cost the merge what they save here. Small pages alone would lose where memory is at hand.

| At the end, in turns on a very busy machine: median (range) of three | Seconds | Over DuckDB, by the core | 0.2.0 |
|---|---|---|---|
| DuckDB, 12 cores | 6.2 (6.0-6.8) | | |
| Default | 2.11 (2.03-2.19) | 2.2 | 3.20 (3.11-3.24) |
| `--optimize cpu` | 1.29 (1.22-1.34) | 3.6 | 1.82 (1.78-1.84) |

Load flatters these ratios. Under less of it, and before the small pages, they were 2.0 and 2.9.
