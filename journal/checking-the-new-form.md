# Checking the promises on the new stored form

Version 5 of the key file puts a model, and for CDX lines packed tails, under every copy. A model that wrote none of that code checked the promises of the brief, the design and
[the manual](../docs/promises.md) at commit 424aca2. No run gave a wrong answer or lost a key. One bug in sizes is open.

The harness could not tell whether its files had a model. Now its tally counts them, `modelled_*` requires one, and the shape `capture` makes CDXJ lines that tie
until their tails, and are cut or marred where head meets tail. All nodes below had 64 MiB, except in the last row.

## Runs

| Runs | Passed | Jobs committed | Reads |
|---|---|---|---|
| `modelled_ mirror_` | 29 of 29 | 109 | 388 |
| `1-60 --shapes capture page cdx --job-kib 4096` | 60 of 60 | 911 | 3,314 |
| `101-104 --nodes 26 --machines 13 --job-kib 16384 --shapes capture page lopsided` | 4 of 4 | 39 | 243 |
| Older directed cases: blackouts, degraded reads, scrubs, some nights and audits, takedowns | 93 of 93 | 526 | 2,149 |
| Chains of merges on up to 60 MB, two on real keys, four on tables that 0.7.0 had stored, spread or mirrored | 8 of 8 | 120 merges | 17,043 |
| CDX queries, with the answers of 0.7.0 beside them: whole, with a machine lost, on deltas, under a takedown | 590 of 590 alike | | |
| `test_honesty.py`, `test_upgrade.py`, `test_stored_form.py` | 68 of 69 | | |

The 60 seeds left 3,646 segments with packed tails, 2,854 with a word model, and 7,093 with none, which includes deltas.
The chains had removals, `-u`, kills, pauses and emptied disks. Another 83 of their HTTP reads had their connection refused or reset, as a killed node's would be.

| Promise | Checked by |
|---|---|
| Exactly the input, in order; no partial or stale read; one verdict | The checker, on every run of the harness |
| A commit survives no power, no input and any one machine, before the mirror | `modelled_*_spread_*`, for each machine and again after the rebuild; the end of every seed |
| Damage is found, and repairs and moves keep two copies | `modelled_*_rot_*`, which strikes the model while the node has a sound one in memory; `modelled_*_move` |
| A night gives the keys and D of `--from-scratch` | `modelled_*_merges_*`; the chains, against a separate count of D. Parts add up and keep their limit, but are cut elsewhere than from scratch |
| The byte bound and exact counters | Every job; `modelled_*_audit*`, against the kernel |
| No replication byte decides an order | The two `Honesty` tests had no model, so a third drops every packed tail on its way |
| `--memory` | Every job. The peak outside the harness was 44 MiB, with lines of 1 MB |
| Earlier releases open whole; takedowns | The chains, `test_upgrade.py`; `takedown_*`, `tended_730*` |

## Failures

**Packed tails never fall back.** One node's 9 MB of captures train the model, and five others hold 6 MB each of other lines. In KiB:

| Their tails | | 0.7.0 | Now |
|---|---|---|---|
| One head, 2 KB in common, then a number | Both copies | 5,172 | 46,365 |
| Random bytes | Replication | 24,448 | 31,020 |
| Long runs of one token | Replication | 592 | 19,665 |

Keys and the bound are right. But an LCP no longer reaches into a tail, and random tails grow by a quarter. `tests/test_unfit_model.py` failed, and passed on 0.7.0. Such tails now [give way to text](small-blocks.md#tails-that-pack-badly).

`test_every_byte_that_the_kernel_carries_is_in_one_counter` failed with TLS, before its job: it found no moment of rest in 30 s. It is a timed test, and the machine's load was
near 200. The cause was not proved. Without TLS it passed. It passed one more run on commit c9a8ae9, at a load near 110, as did the 24 `modelled_*` cases.

In trials on an earlier build, eight cases and one chain failed by mistakes in the new tests, as did two drafts of the `Honesty` test.

## The tests that the change replaced

- `mirror_is_a_plain_copy` allows 1.02 times the stored size, for 0.8. Both copies are now the small one, so that is right, but it no longer limits the size. `test_stored_form.py` does, for CDX lines only.
- `mirror_takes_no_keys_from_rotten_runs` no longer requires the rot to be noticed. The mirror reads no runs now, and the keys are still checked.
- `await_a_copy` and the tests of old tight files are as strict as before.
- `Parcel.OneThatLacksKeysIsRefused` went with the parcel's digest. A parcel is now a key file with checksums, and its writer decodes each block again.
- `PackedTails.ArriveUnchangedAndInFewerBytes` is weaker: it stopped counting the bytes of lines with noise, which is where the open bug lies.

## Not checked

S3, exports by nodes and ZipNum, racks, sifted nights, tokens, listings of files, changes of configuration beyond `add` and `drain`, the one-machine sort, hung disks, the scrubber's
pace over days, more than 26 nodes, and tables larger than memory.
