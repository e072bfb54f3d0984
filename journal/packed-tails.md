# Packing the fields of index lines once

## The problem

The text model took 2.1 to 3.2 ns a byte to pack CDX lines and 1.0 to 1.4 to unpack them, at every hop. Four fifths of a line is its *tail*, the fields after
the timestamp, which hardly ever decide an order. `src/tails` packs a tail once, to bytes that decode alone. It had to take no more bytes than the text model, and about 0.4 s a GB each way.

## What was chosen

| Choice | Instead of | Why |
|---|---|---|
| Each field lists those that may follow it | Trying whole layouts in turn | One pass, and optional fields do not multiply |
| One code for a line's whole shape | A code for each field | A Huffman code takes at least a bit |
| Names from stems listed by time, or from templates | Dictionaries that grow on each origin | The model is fixed and shared. An archive has millions of names |
| A name's time as its low bits | Its distance from the timestamp | One file has the same bits in all lines, so a block can drop them |
| Pieces of whole bytes | Pieces of bits | By estimate, sizes in bits cost nearly what the padding does |

These rivals were weighed, not built.

## Bytes

`bench/tail_code`, in blocks of 64 KB, without LCPs and models: whole lines by 0.7.0's text model, then heads by that model and packed tails. The last three
are made-up fields around real URLs. The design knew their shapes, and its first run already won on them by 6 to 7%.

| Bytes / N | Dealt to 16 origins | Sorted | Tail model |
|---|---|---|---|
| `cdx` | 0.1435, 0.1434 | 0.1403, 0.1401 | 0.5 KB |
| `captures` | 0.1030, 0.0929 | 0.0828, 0.0590 | 26 KB |
| 1,814 real lines | 0.1870, 0.1708 | 0.1618, 0.1436 | 1 KB |
| Like Common Crawl's | 0.0920, 0.0847 | 0.0780, 0.0721 | 9 KB |
| Like pywb's | 0.1417, 0.1334 | 0.1153, 0.1080 | 1 KB |
| Like Heritrix's, 9 and 11 columns mixed | 0.1549, 0.1441 | 0.1229, 0.1141 | 2 KB |

Those three shapes with other URLs and another seed, measured only at the end, won by 6 to 8%.
A `cdx` tail holds 27.1 bytes of pure chance, and takes 27.9. Training takes 30 to 80 ms on 4 MB, and under 10 ms for a model of 2 KB.

**A model of another archive is bad.** Trained on the real lines and used on the Heritrix ones, it took 0.36 N against the text model's 0.26, as every name is spelled.
So is one of 300 lines from one collection of three: 0.30 against 0.24. The sample must be spread over the input.
A model of the same crawler two years earlier took 0.13 against 0.16.

## Time

The roofline, by estimate: a field needs about 60 instructions to match its lead, find its end and code its value. Ten fields, a digest and a name make 800, or 55 ns at
four a cycle. Four mispredicted branches add 25 ns. So packing could take 80 ns a line, and unpacking 50.

The machine was overloaded. These are the best times seen, with lines in the cache; beside a busy sibling thread they were 1.5 to 2 times as long.

| | Pack: instructions, ns a line, s a GB | Unpack | Write and open a column, ns |
|---|---|---|---|
| `cdx` | 1,800, 135, 0.35 | 1,000, 66, 0.17 | 20, 12 |
| `captures` | 2,400, 220, 0.44 | 1,250, 100, 0.20 | 30, 18 |
| Real | 2,600, 205, 0.80 | 1,350, 100, 0.40 | 26, 16 |
| Common Crawl | 265, 0.53 | 145, 0.29 | 32, 23 |
| pywb | 190, 0.52 | 145, 0.39 | 34, 21 |
| Heritrix | 3,100, 220, 0.70 | 1,600, 120, 0.38 | 36, 17 |

Unpacking meets the aim. **Packing misses it** on all but `cdx`, at two to three times the roofline. Its profile is flat: the cost is that of interpreting a model field by field.

## Each change by itself

Each pair ran at the same time on one core.

| Change | Result | Kept |
|---|---|---|
| The shape with the numbers, not with the text that neighbours share | 0.2 to 0.6 bytes less a line, but 0.2 more on the real ones. Columns are a fifth quicker | Yes |
| Dropping a last byte of zeros | 0.1 to 0.25 bytes less, none on `cdx`, for 2% more time | Yes |
| A name's usual way as part of the shape | 0.2 bytes less on `cdx`, which until then lost to the text model | Yes |
| Testing a field's commonest word before seeking its end | Packing 6% quicker with columns, the same with JSON | Yes |
| A table of three digits, for arithmetic in a register | Unpacking 4 to 8% quicker | Yes |
| Months of 31 days, for the calendar | With templates, packing 5% and unpacking 10% quicker | Yes |
| Searching stems eight ways at once | With stems, unpacking up to 10% quicker | Yes |
| Spelling unknown names where a block drops their repeats, and adding the usual URL leads | The model of another archive: 0.45 N to 0.36. A sample of 129 lines: 0.9 bytes more a line | Yes |
| A word's first 32 bytes beside its size | Nothing, and 10% slower with 1,200 stems | No |
| Marking all quotes first, to shorten the chain from field to field | Nothing. The guess that latency was the limit was wrong | No |
| Choosing a URL's lead without branches | 1 to 7% slower | No |
| AVX2 for names and edits too | Packing up to 5% quicker if always on, and nothing when chosen at each stem | No |

## What went wrong

A word of 56 letters in mixed case, with its code, was more than one write of bits holds, so it could come back changed. The seeded tests and all six files missed it, and
libFuzzer found it in two minutes. Every write now asserts its size.
