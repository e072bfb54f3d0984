# What a first night must cost in CPU

`build/roofline FILE /dev/shm` times each pass that a key cannot avoid, alone on one core. These figures are older than model version 5; [data-path.md](data-path.md) has newer ones. The keys were 125 MB of each kind: one node's
share of 2 GB. Figures are ns of CPU for each byte of input, which is also seconds a GB. Each is the median of three runs on a quiet
virtual machine (AMD EPYC). It has no instruction counters.

| Pass | `urls` | `cdx` | `captures` |
|---|---|---|---|
| Read from the page cache | 0.39 | 0.39 | 0.41 |
| Find line ends | 0.17 | 0.12 | 0.12 |
| Digest each key, at the origin and at the owner | 0.72 | 0.32 | 0.28 |
| Sort, and write a run | 1.60 | 0.98 | 0.92 |
| Read the run | 0.24 | 0.23 | 0.21 |
| Pack with the text model | 2.62 | 1.93 | 2.11 |
| Encrypt, and as much again to decrypt | 0.10 | 0.06 | 0.04 |
| Unpack | 1.49 | 0.97 | 0.89 |
| Read and merge 16 slices | 0.60 | 0.35 | 0.34 |
| Write the segment | 1.28 | 1.91 | 1.52 |
| **To commit** | **9.2** | **7.3** | **6.8** |
| Read the segment, write its tight copy, and encrypt and decrypt that | 4.24 | 3.34 | 3.34 |
| **Until mirrored** | **13.5** | **10.6** | **10.2** |
| Measured on the rig until mirrored, 8 GB: release 0.3.0 | 42.5 | 32.6 | 29.1 |
| The same with [tight copies](pack-once.md) | 34.0 | 23.9 | 27.7 |
| For comparison: link time to commit at 100 Mbit/s, for one node | 20 | 13 | 12 |

These are the passes as the product does them, so they bound the design and not the problem. The text model is 40 to 45% of the way to
commit. The roofline is below the link time on all three kinds, and a node on the rig spends two to three times as much.

## Where the rest goes

Profiles of whole runs of the rig (`perf record -e cpu-clock`, 2 GB, 100 Mbit/s), as shares of the time of the nodes and of the clients that checked the
output. The machine was heavily loaded, which inflates the kernel's part.

| | `urls`, 16 nodes, before | With tight copies | `captures`, 8 nodes, before |
|---|---|---|---|
| Kernel: network, interrupts, waking threads and the rest | 35% | 35% | 26% |
| Kernel: pages and copies | 6% | 6% | 5% |
| Text model and chain code, packing and unpacking | 20% | 18% | 32% |
| zstd, Huffman and LZ4 | 6% | 5% | 14% |
| `memcpy`, `memchr` and `malloc` | 9% | 9% | 8% |
| Heads, tails and merges | 8% | 8% | 4% |
| TLS, with the start of its library | 4% | 4% | 2% |
| Sorting | 2% | 3% | 1% |

- **The rig charges its own network to the nodes.** Its token buckets and bridge run in timer interrupts on their cores: an eighth of the
  nodes' time in a profile with call stacks. With no cap, where the model is mostly off too, 0.3.0 takes 15.5 ns on `urls`, not 42.5.
- **Passes are slower together than alone.** Half of the time to look a word up is two cache misses. On the loaded machine the same pass
  varied by a factor of two from minute to minute, so two variants were compared by running them at once on one core.
- **No function has over a tenth.** Halving the total would take the kernel's share and the model's together.
