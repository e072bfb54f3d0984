# Packing the second copy once

## The problem

For the mirror, the sender unpacked a segment and packed it with a text model. The target unpacked that, and packed it again as the sender had
stored it. That took nearly as much CPU as the job. On a fast link it was skipped, and the mirror sent 0.43 N of URLs. Either way a table
took 0.82 to 0.87 N of disk, which left no room for a second version.

## The options

Costs are ns a byte of `urls`, from [roofline.md](roofline.md).

| Option | Disk | Mirror | Verdict |
|---|---|---|---|
| Both copies tight, written by the owner | 0.43 N | A plain copy | Not built. It adds about 2 ns before commit, and every read and later night pays 2.4 ns, not 0.7 |
| Both copies with the chain code | About 0.62 N, by estimate | 0.31 N | Not built. More bytes than before on thin links |
| Tighter zstd for both | An eighth less | The same as before | 2.2 ns to pack against 0.8, and half as much again to read |
| **The first copy as it was, the second tight** | 0.63 N | 0.21 N on any link | Chosen |

Nodes turn tight blocks into ordinary ones as they read, so clients and all other code are unchanged. Each tight file holds its model, so it can be
copied alone, but a target is sent each model once.

## Results

The rig: 16 nodes, 8 GB, 100 Mbit/s, on a quiet machine, in turns with 0.3.0. Medians (ranges) of three runs, and of six and nine for `captures`.
Phrases, below, were off.

| 0.3.0, then with tight copies | `urls` | `cdx` | `captures` | `urls`, 2 GB, no cap |
|---|---|---|---|---|
| Mirror / N | 0.229, **0.207** | 0.169, **0.144** | 0.108, **0.080** | 0.431, **0.216** |
| In all / N | 0.462, 0.444 | 0.322, 0.296 | 0.252, 0.225 | 0.758, 0.541 |
| Disk / N | 0.824, **0.627** | 0.565, **0.430** | 0.347, **0.256** | 0.873, 0.678 |
| CPU s | 340 (326-360), **272** (267-272) | 261 (256-274), **191** (190-201) | 250 (233-273), 238 (213-257) | 31 (31-37), **43** (42-44) |
| Mirrored at, s | 26.1, 25.4 | 19.5, 17.2 | 18.2, 17.1 | 2.2, **3.2** |

The same build with tight copies switched off took 346 CPU s (334-369) on `urls`, so the gain is theirs. On `captures` it is within the noise.
With no cap the mirror costs more CPU and time, for half the bytes; `--optimize cpu` keeps the plain copy. The aim of half the CPU is **missed**.

**The price.** A range that loses its first copy is left with two tight ones, which are slower to read until it is rewritten. The target no
longer proves that the pages decode. A checksum of each block's keys keeps a wrong decoding from being returned, and `verify` reads both copies.
What reads a text model is now a stored format.

## What went wrong

- **Repacked pages were first removed altogether.** They leave out keys that the target has, which is half of them among four nodes. A fault
  case with keys that no model shrinks then sent 0.93 of the stored bytes, not 0.58. On four nodes at 25 Mbit/s, URLs took 0.144 N against 0.112; on
  eight, 0.148 against 0.146. So pages stay for such keys, and for up to seven nodes on thin links.
- **Readers strayed to tight copies.** `cat` fell from 467 to 401 MB/s with the nodes' CPU counted. A range's short last reply could make its node look slow for good, and
  no longer counts so. That is not shown to be the whole cause: on a heavily loaded machine, where hedges also fire, decoding tight copies
  was a fifth to a third of the nodes' time in `cat`, before and after. It has not been timed again on a quiet one.

## Smaller changes

Each pair ran at the same time on one core. Figures are the best of 40, in ns a byte of input.

| Change | Result | Kept |
|---|---|---|
| One byte for each phrase of JSON, before the model | Packing `captures` 2.77 to 2.04 and `cdx` 2.81 to 2.29; unpacking 1.17 to 0.93 and 1.55 to 1.35; the same bytes | Yes |
| Fetching a word ahead of comparing it | Packing `urls` 2.27 to 2.06, and 2.16 to 2.02 | Yes |
| Fetching the entropy coder's entries ahead too | 2.06 to 2.18 | No |
| Faster zstd for `captures` segments: level -6, -16 | 1.66 to 1.52 and 1.45, for 16 and 31% more bytes | No |
| LZ4 for them | 1.66 to 1.03, for 36% more bytes, which every reader would receive | No |

Phrases first made whole jobs send a sixth more to commit. The shorter text tipped the model into looking for copies, and such a model is given up
for zstd when cores are busy. Copies are now judged against the whole text. The phrases' gain on a whole job has not been timed since.
