# Recognising last night's keys

## The problem

When tonight's files are written anew, 97% of their keys are already in the table. Each range's owner must learn which keys
came and went, for as few bytes as possible. There are two ways.

- **Kept runs.** Each origin keeps last night's sorted runs, compares tonight's with them, and sends the added keys. A
  removed line goes as its number in last night's slice, which the segment's order turns into a key.
- **Fingerprints.** Each origin sends a Golomb-coded hash of each key, with a few *spare bits* more than it takes to number the
  range's keys. The owner matches them to the table, and asks for those that match no key, or two. A keyed 128-bit digest of the slice
  proves the matches. If it fails, 32-bit sums of groups of 32 keys find the false match, and that group is sent whole.

## How they were measured

`bench/recognising_keys.cpp` (last in fe4677d) runs both in one process, with the product's key files, packets and text model. It decodes all
that it sends, and checks each range against tonight's sorted input.

    build/recognising_keys NIGHT1 NIGHT2 128 /dev/shm 6 8 10 12

There were 16 origins, with 2% of lines added and 1% of keys dropped. *Moved* also puts every line on a random origin. `urls` and `cdx`
are 1 GB of generated keys in 128 ranges. The real URLs are 39 MB from end-of-term/eot2024, shuffled, in 16 ranges. Bytes include
the calls' framing. They leave out the change's second copy, which is the same in both ways, and the text model, which is taken
to be at hand. Each figure is one run.

| Bytes over N: keys stay / moved | `urls` | `cdx` | Real URLs |
|---|---|---|---|
| All keys, once | 0.234 | 0.146 | 0.095 |
| Kept runs | 0.0063 / 0.219 | 0.0038 / 0.137 | 0.0047 / 0.086 |
| Fingerprints, 6 spare bits | 0.0285 / 0.0285 | 0.0119 / 0.0119 | 0.0254 / 0.0253 |
| **8 spare bits** | 0.0253 / 0.0254 | 0.0095 / 0.0095 | 0.0250 / 0.0250 |
| 10 spare bits | 0.0262 / 0.0262 | 0.0093 / 0.0093 | 0.0271 / 0.0272 |
| 12 spare bits | 0.0282 / 0.0282 | 0.0098 / 0.0098 | 0.0300 / 0.0300 |

| With 8 spare bits, keys staying | `urls` | `cdx` | Real URLs |
|---|---|---|---|
| The fingerprints themselves | 0.0168 | 0.0046 | 0.0206 |
| Keys that were asked for | 0.0077 | 0.0047 | 0.0037 |
| Slices with a false match; with 10 bits | 33%; 10% | 11%; 3% | 8%; 1% |

| CPU s a GB, origins + owners: keys stay / moved | `urls` | `cdx` | Real URLs |
|---|---|---|---|
| Kept runs | 1.8 + 0.6 / 6.5 + 10.8 | 1.5 + 0.2 / 4.6 + 4.0 | 1.6 + 0.6 / 6.4 + 8.3 |
| Fingerprints, 8 bits | 2.9 + 3.1 / 2.8 + 2.9 | 2.0 + 1.8 / 2.1 + 1.9 | 3.1 + 2.7 / 2.9 + 2.4 |

| Disk over N | `urls` | `cdx` | Real URLs |
|---|---|---|---|
| One copy of the table | 0.43 | 0.29 | 0.08 |
| Kept runs, as a sort writes them | 0.69 | 0.45 | 0.34 |
| The same, packed as the table is | 0.47 | 0.30 | 0.19 |
| Fingerprints | none | none | none |

The machine was heavily loaded, so the CPU times are good to about a fifth. Sorting and writing the new table are not in them. Two
things in them are the benchmark's own. Its owners put the keys that they are sent into a tree, which is much of their time when all keys
are sent. And with kept runs they do not read the table, which a real owner must do to find D (0.2 to 0.9 s a GB).

## The choice

**Fingerprints.** While keys stay on their nodes, kept runs send 0.006 to 0.020 N less and take under half the CPU for this step. But they keep a third
copy of the keys, larger than either of the table's. They save next to nothing once keys move, an origin is replaced, or the
table is rolled back, so fingerprints would be needed beside them anyway. At 100 Mbit/s, 0.02 N of 500 MB a node is 0.8 s.

Eight to ten spare bits send about the same. Ten need a third as many second rounds.

## As built

The product differs from the benchmark in one way. A fingerprint that fits two keys does not cost a whole key: the owner asks for two
more bytes of its hash. That costs a round, but lets the spare bits fall from 8 to 5. A key that is claimed more often than the base has it is
asked about in the same round, which finds most false matches before the digest does. If the digest still fails, all of the slice's matches
get 1, 2 and 3 more bytes, and at last the keys themselves.

On 16 one-core machines at 100 Mbit/s with 8 GB, a rewritten night sends 0.0217 N for sorting and 0.0034 N for the second copy on `urls`,
framing, models and control included. On `cdx` it is 0.0067 and 0.0025.

The first version took 17 to 18 s for it, against 21 s for 0.3.0's whole sort. The cores were full. One node's profile, with 6.4 million keys:

| Step | Before, ns a key | After | Change |
|---|---|---|---|
| Hashing, at both ends | 137 | 52 | SipHash became NH and AES in batches (`exchange/key_hasher.h`) |
| Matching fingerprints | 89 | 27 | Prefetching, and claims of 24 bytes and not 40 |
| Choosing what to ask | 56 | 27 | A bitmap of overclaimed keys, in place of a look at each key |
| Unpacking tight copies | 175 | 20 | A delta now says whether its lowest layer is tight, so the plain holder goes first |

Those four together took the exchange from 13.7 s to 10.4 to 11.2 s. Closing a slice with the next call to its origin, and not with one of
its own, took it to 9.1 to 9.9 s. These are single runs, on machines whose speed differs by up to a factor of two.

What is left is flat. Of 8.7 busy seconds, 4 are the process, in a dozen steps of 10 to 80 ns a key. The rest is the kernel, the machines'
network tunnel and stolen time, for 3,000 calls out and 3,000 in. The roofline is about 2 s: one merge of the runs, two passes over the base, two
hashes and a match. The way there is fewer and larger calls: an update of several ranges at once.

Rejected on paper: 8 spare bits and no round for hash bytes. It saves one call in three, and sends a sixth more.

## On 256 machines

With 1 GB a node, the first try at a rewritten night took 60 and 66 s, where the first night took 42 s. A range had 1.5 million keys and its
holder's memory took 0.8 million, so each range went in two windows, and a node made 15,000 calls at about 1 ms each. A slow holder also sat on five
ranges while its partners were idle, for a tail of 15 s.

Now a large range borrows the memory of the local sort, which is idle then. An origin orders a slice that is too large for it in bands of hashes.
A holder runs three ranges at once and not five, and a partner takes any that wait. Calls fell by half, and the night took 39 s, or 48 s just
after a restart. The changes were timed only together, and the local sorts were also 5 to 7 s quicker, from a warm cache. So the exchange alone
went from 48 and 52 s to 32 and 41 s.

## Two calls a slice

On real machines a call costs about 1 ms of CPU at its two ends, whatever it carries. The third call of a slice fetched the keys that the second had
shown to be falsely matched, and 92% of slices have one.

Now one round asks for keys and for more bits of hashes together. If a key that the base has once is claimed twice, both claimants are fetched at once. That costs two keys where
it cost two short hashes, and leaves a third round to about one slice in twelve. More spare bits would do the same, but ten would send a fifth more.

| A rewritten night of 1 GB a node on 32 machines, one run each | Seconds after the plan | CPU s a node | Messages a node | Wire / N |
|---|---|---|---|---|
| Before, two runs | 18.9, 17.0 | 13.9, 14.3 | 9,850 | 0.0273 |
| One round of asks, and the base's keys kept on a spill buffer, so that they are decoded once | 14.6 | 12.3 | 7,250 | 0.0281 |
| And a hash table of 4-byte cells over keys that stay in key order: 33 bytes a key, not 64 | 15.0 | 11.7 | 7,100 | 0.0281 |

The profile then had 100 ns a key in two passes over the claims, which took 24 bytes each. A usual claim now takes four. That was not timed alone.

Not built: **not sorting at all** on such a night. An origin needs only each key's hash and range. But the bound's proof, the samples and every fallback rest on sorted runs.
