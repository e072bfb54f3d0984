# Fewer bytes for the mirror

This describes releases up to 0.7.0. [One stored form](one-stored-form.md) replaced it.

## The problem

Segments are stored with zstd so that reads are fast, and the mirror sent them as stored: 0.36 of the input N for URLs
and 0.27 for CDX lines. That was more than the job, whose keys go through a text model, and the cores idled meanwhile.

## What was chosen

A copy is still a file sent in pages at offsets, and still checked and sealed as before. A page may now be *repacked*:
its blocks' keys go through a model that the sender trained on its own segments. The target front-codes and packs them
again, and must arrive at the original's checksums. So pages stay independent, stored and repacked ones mix freely, and
any trouble has one answer: that page goes again as stored. Frames of loaded chunks travel the same way.

The alternative was a target that writes its own segment from a stream of keys. It needs pages in order, a writer for each
upload, and a second path for fast links. It was not built. The price of the choice is that both ends must pack alike:
segments of 0.1.0, which used other settings, go as stored.

Single runs of `bench.rig`, every output checked. Other work took 30 to 75% of the nodes' cores, so trust the bytes more
than the seconds.

| Keys, nodes, Mbit/s | As stored, N | Repacked, N | Seconds as stored | Repacked |
|---|---|---|---|---|
| `urls` 2 GB, 16, 25 | | 0.207 | | 11.6 |
| `cdx` 2 GB, 16, 25 | | 0.138 | | 7.7 |
| `urls` 2 GB, 8, 100 | 0.360 | 0.192 | 10.5 | 7.1 |
| `urls` 2 GB, 14, 100; two runs | 0.361 | 0.218, 0.222 | 7.4, 7.7 | 5.0, 5.0 |
| `urls` 0.5 GB, 4, 50 | 0.376 | 0.132 | | |
| `load --local` of the same, with TCP's headers | 0.50 | 0.31 | 13.5 | 10.5 |
| `urls` 0.5 GB, 4, no cap; three runs | 0.376 | 0.397, none repacked | 0.58 to 0.65 | 0.62 to 1.02 |

"As stored" is release 0.1.0. The last row grew because segments are now packed more lightly.
`--mirror before-commit` on 8 nodes at 50 Mbit/s sent 0.464 N in all.

## Avoiding bytes

| Idea | Result |
|---|---|
| Leave out keys that the target's own runs have | Chosen. The order tells the sender which they are, and the target merges them in. It saves up to one part in the number of origins, so it is off above 64 |
| The same for the range's spare, and prefer a partner that holds it | Chosen. With both, 4 nodes send 0.13 to 0.15 N against 0.21 for 16 |
| Put every spare on a partner | Not built. It would save another 5% at 16 nodes, but three machines would rebuild a lost one's ranges, not all |
| Do not send the order | Not built. With keys dealt at random it takes 0.50 bytes a key among 16 origins and 1.22 among 833: 2 and 6% of the mirror of URLs. But if the owner is lost while the runs remain, the order is what lets the other copy become safe with a spare of a sixteenth of its size. The copies would also differ |

## What to give the model

Merged keys in pages of 200 KB, bytes over N, with the model of 0.1.0:

| A suffix starts | `urls` | `cdx` | Real file paths |
|---|---|---|---|
| **At its LCP** | 0.200 | 0.152 | 0.0455 |
| At the start of that word | 0.200 | 0.148 | 0.0480 |
| The same, with the LCP counted in words | 0.199 | 0.147 | 0.0463 |
| After the last slash | 0.201 | 0.148 | 0.0487 |

Backing up gains 3% on one kind of keys and loses on the real ones, so the plain LCP stayed. Sending differences of LCPs
took a tenth off those numbers on `urls`, and a quarter on paths.

## When to repack

A copy starts as stored, which shows the link's rate. The share of repacked pages then follows the time in which both the
sender waits for its window and the cores idle. The first rule asked for idle cores above 2 MB/s, and repacked nothing at
100 Mbit/s while other processes filled the machine (0.379 N). Now the cores count only if this node itself is busy, or
if the rate is over 7 MB/s, where a busy machine and a slow link look the same.

With two copies a node, to partners in turn, links of 25 Mbit/s carried 18. Copies met at one partner, and both were often
waiting for a seal or the leader. Three copies, each to the partner with the fewest coming in, carry 21 to 22.

## Which copies are tight, and which repacked

The mirror, repairs and `load` copy whole files between nodes. A segment's second copy is *tight*: the sender packs its keys with
a text model trained on its own files of that job, and the target stores what it is sent. That halves the copy on the wire and
on disk. It takes about three times the CPU to read, so readers go to the first copy while it answers promptly. A repair copies
whichever is left, so a range that has lost its first copy has two tight ones.

Other copies end up equal to the original: those of chunks, of segments that a model would shrink by less than a fifth, and of
segments on up to seven nodes once their links have proved thin. Such a copy starts as stored. While the link is its
limit, the sender *repacks* blocks with the same model, and leaves out keys that
the target has in its own runs or in the range's recovery file. The target puts each block together again and packs it as the
sender did, so the original's checksums prove every byte. What it cannot restore comes again as stored. Nothing is
repacked above 25 MB/s for one copy, or while a job fills the cores.
