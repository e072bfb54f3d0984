# Nights that touch most blocks

## The problem

On 256 real machines a `merge` of 2% took 15.7 s, where release 0.7.0 took 12.1. It waited for the holders' cores. They scanned every range, because [seeks](tiers-of-deltas.md) cost more than they saved above 1%.

## The roofline

D is exact at commit, so each new key needs its neighbours. A block has 59 URLs, and at 2% seven blocks in ten get a key. That is 0.6 blocks a new key: about 2.2 µs to decode, and 0.6 to read and check.
The new key itself is sorted, packed twice, sent twice and unpacked twice, for about 1.5 µs. So this format allows about 4.3 µs a key, and **the aim of 2 is out of its reach**.

## What changed

**D from two LCPs.** The seek path copied two neighbours on each side of each change to a buffer, merged that with the new keys, and added it up twice. But a new key lengthens at most one other key's prefix:
that of its nearest neighbour, and only if no second key shares as much with it. So the two largest LCPs among its four neighbours settle D, and take three comparisons. The index is walked forward,
each layer keeps two blocks, and reads go ahead once seeks are dense. Seeks now serve up to a twelfth. A test compares their file with a scan's, byte for byte.

| `key_file_bench`, µs a new key, with the origin's work | 6% | 3% | 0.9% | 0.3% |
|---|---|---|---|---|
| Scan | 2.6 | 4.0 | 10.1 | 27.5 |
| Seeks | 2.7 | 3.6 | 5.4 | 7.3 |

**A bundle holds the model.** A small delta was packed with zstd, packed again with the job's model for the wire, and with zstd once more by the second holder. Now it is packed once and stored as it was sent.
A bundle has the model once, and a reader splices it into the member, which so stays an ordinary key file. Merged deltas are bundled too. A bundle whose members are smaller than the model does without.

Naming the base's model would be simpler, but a delta's keys could then not be recovered without the base, and each holder chooses its own model when it rewrites.

**Holders share by weight and speed.** A wide night opens all ranges at once, and they were shared out by count. Now each goes to the holder that would end sooner, judged by the ranges' weights and by how long that node's sort took.
This is for machines of unequal speed, and was not timed by itself.

## Results

| CPU of all four nodes, µs a key: a first and a second night of 2.3% on 1.1 GB, on a busy Xeon | Before | After |
|---|---|---|
| Seeks, by themselves | 9.6, 10.0 | 9.4, 9.3 |
| The shared model, by itself | 9.9, 10.3 | 7.7, 9.0 |

| Quiet EPYC, 8 GB on 8x1 at 1 Gbit/s: three nights of 2% in each of three runs | Seconds | CPU seconds | Bytes / N |
|---|---|---|---|
| Release 0.7.0 | 1.92 (1.74-2.17) | 13.1 (11.7-14.7) | 0.0070 |
| e19fbbb3 | 1.86 (1.60-2.33) | 12.0 (10.8-15.7) | 0.0067 |

**So such a night is level with 0.7.0 again, and no better.** Decoding is two fifths of its CPU, reading a tenth and the search a tenth. Nothing else has over 5%.

## Wrong guesses

- That the scan's work on each key was most of the cost. Seeks still decode seven blocks in ten, and each search mispredicts its branches.
- That holders wait for their disks. With the cache dropped, a range took as long as from memory, so no prefetch was built. That disk reads 8 MB ahead.
- That ranges could be applied while others are fetched. All of a holder's slices come in one call to each origin. By arithmetic a second wave costs about the 0.6 s that it hides, so it was not built.

## Next

Only a key's bytes up to its distinguishing prefix matter here, which is a small part of what its LCP leaves. A block that coded those apart would need to decode only them.
