# The first night's CPU and rounds

## The problem

On CDXJ lines with several captures a URL, release 0.3.0 had full cores and half-empty links. Each range took four to six
tie rounds, and some took twenty. `--optimize cpu` sent such lines unpacked on any link.

## The roofline

[roofline.md](roofline.md) times each pass alone: 6.8 ns a byte to commit on `captures`, 7.3 on `cdx` and 9.2 on `urls`.
Here they stand beside a profile of 8 nodes sorting 2 GB of `captures` until mirrored. The machine had a load of 70 on 32 cores,
which inflates the profiles, the kernel's part most. It has no instruction counters.

| ns a byte of input, until mirrored | Passes alone | At the start | With long heads |
|---|---|---|---|
| Text model, for the wire and for the tight copy | 5.1 | 5.2 | 8.1 |
| zstd, for segments and, at the start, in the model's place | about 2 | 5.0 | 3.3 |
| Heads, ties, tails and merges | 0.6 | 1.5 | 0.9 |
| `memcpy` and `malloc` | in the passes | 2.8 | 2.3 |
| Kernel | 0.4, without the network | 8.9 | 9.1 |
| All else | about 2 | 3.4 | 3.3 |
| In all | 10.2 | 26.8 | 27.0 |
| Bytes in all | | 0.269 N | 0.200 N |

The last column's run met more load, and uses the model on every reply. The profile is flat: no function has a tenth.
So the gains below come from doing less, and not from faster loops.

## What each change gains

`build/exchange_cpu FILE 16 50 /dev/shm heads model` on 400 MB. Bytes and calls are exact. CPU moved by a fifth from run to run, so
it is given only for variants that ran at the same time.

| Change | Keys | Wire / N | Calls a slice | Tie rounds | CPU s a GB |
|---|---|---|---|---|---|
| A model with phrases never gives way to zstd | `captures`, 8 busy nodes on the rig | 0.197 to 0.126 | | | the same, within the noise |
| Packets sized by what is left after packing | The same, still with short heads | 0.126 to 0.131 | not counted | | 20 to 19, within the noise |
| **First heads run to the end of the timestamp** | `captures` | 0.145 to **0.104** | 5.9 to **3.0** | 3.1 to 0.1 | 13.0 to **9.0** |
| The same, 100 origins | `captures` | 0.163 to 0.110 | 6.6 to 3.0 | 4.7 to 0.2 | 14.9 to 9.4 |
| A tied head grows to the timestamp, and no further | `cdx` | 0.156 to 0.150 | 6.3 to 6.0 | 2.8 to 2.0 | 10.3 to 9.9 |
| One model for heads and tails | `urls` | 0.169 to 0.163 | | | the same |
| Twice the packet where the model is off | `urls`, chain code | the same | 7.5 to 5.5 | | |

**Ties cost bytes as well as rounds.** A tied head grew by its share of the credit, often into the JSON. That cut the URL that folding
would have removed, and the phrases around it. Sorting bytes *fell* with long heads, from 0.48 to 0.23 D.

**Long heads need no help from the leader.** The first idea was whole keys, paid from what finished ranges have proved. But a slice's own
budget covers a packed SURT and timestamp, and then next to nothing ties. The origin packs them, checks the budget, and makes short heads if it
cannot pay. Training chooses long heads if an eighth of a source's URLs repeat, or among more than 24 sources. On other CDX lines
they would pass the goal of 0.62 D.

**Two models were a trap.** Where training chose long heads and a slice could not pay, its SURTs' ends went to a model that knew only
JSON: 0.199 N of `cdx`, against 0.153 N with one model. One model also made the second training origin needless. Its chain code was 1 to 2.5%
worse than two, so it now always gets the longer training: 0.256 N, where two quick ones gave 0.257 N.

**One level of effort** runs from unpacked, through the cheap code, to the model, and follows the cores' idle time. `--optimize cpu` starts at the low
end, and trains a small model in case the link is thin. Other jobs never go below the cheap code.

## End to end

16 one-core nodes on an otherwise idle machine, in turns with 0.3.0; median (range) of three. This includes the other changes since 0.3.0, tight copies
among them, but not the last change to the chain code.

| | Commit, s: 0.3.0 | Now | Link time | Bytes / N | CPU s |
|---|---|---|---|---|---|
| 4 GiB of `captures`, 100 Mbit/s, mirrored | 5.26 (5.04-5.99) | 4.40 (3.69-4.41) | 3.23 to 2.41 | 0.255 to 0.187 | 123 to 99 |
| `cdx`, no mirror | 4.99 (4.97-5.03) | 4.54 (4.43-4.66) | 3.07 to 2.85 | 0.137 to 0.127 | 71 to 63 |
| `urls`, mirrored | 6.65 (5.94-6.68) | 6.65 (6.40-6.89) | 4.28 to 4.20 | 0.343 to 0.320 | 155 to 130 |
| 2 GiB of `urls`, no cap or mirror | 2.25 (1.97-2.27) | 2.15 (1.98-2.18) | | 0.255 to 0.260 | 33 to 32 |
| The same, `--optimize cpu` | 1.29 (1.18-1.31) | 1.30 (1.28-1.31) | | 0.565 to 0.558 | 18 to 18 |
| 2 GiB of `captures`, 100 Mbit/s, `--optimize cpu`, with a larger model than now | 13.57 (13.55-13.57) | 3.50 (3.29-3.76) | 10.24 to 1.97 | 0.911 to 0.176 | 37 to 33 |

**Three targets are missed.** Commit takes 1.6 to 1.8 times the link time, not 1.2. CPU fell by a tenth to a fifth, not by half. With no cap, the default takes
1.65 times as long as `--optimize cpu`. In all these runs the cores were the limit, at about twice the roofline.

## Tried, and not kept

| Option | Result |
|---|---|
| Phrases that start with `/`, `.` or `-`, for the fixed parts of file names | Packing `captures` took 7% less and `cdx` 9% more, for 0.6% of the bytes. Not committed |
| Packets of 45 or 64 KB after packing, not 25, with the model too | `captures` at 100 Mbit/s: 4.66 and 4.58 s against 4.43. `urls` with no cap: 1.91 s against 2.04, hence the doubled packets |
| Those, in slices three times as large, four ranges at once | With no cap 1.88 s against 2.04. Larger slices lose on thin links ([busy-cores.md](busy-cores.md)) |
| No stagger between a node's first ranges | `captures` 4.33 s against 4.40; `cdx` 4.90 against 4.54. It stays |

## Not built

- **Unpacked keys by default on a fast link.** That is most of what `--optimize cpu` gains, but it sends 0.56 N of URLs, against a goal of 0.38 N.
  Full cores do not show that bytes are cheap: a tunnel spends CPU on each.
- **Planning before the slowest node has sorted.** That node must still send all of its keys after its sort, so only the planning itself would be hidden.
- **Writing CDXJ segments tight at once.** By the profile it would save an eighth of the CPU until mirrored. It would add a little before the commit, and
  make every read slower.
- **Reusing buffers.** `malloc` and the heap's page faults are about a twentieth of the profile.
