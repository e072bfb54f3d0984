# Checking packed runs, stages, tiers and bundles

The first night and the later nights were both redesigned after 0.7.0. Most inputs of the fault harness are under 16 MiB a node, so they never reach the sample sort.
A model that wrote none of that code checked it on the harness's test bed, with a client of its own. GNU sort gave the expected bytes, and `keystat`, which shares no code with the product, gave D.

## The promises and the runs

Nodes had 64 MiB, except in 10 runs with 256 MiB. The machine was overloaded several times over.

| Promise | Check | Result |
|---|---|---|
| A table is exactly its input, in order, and D is exact | 159 first nights of 70 to 420 MB on 41 kinds of keys; 112 had an open source | Held, but see the first two bugs |
| Sorting bytes stay within the bound unless a node crashes | Every report | Held. First nights took at most 0.48 of it |
| A commit survives a power cut, the loss of its input and any one machine, with `--mirror never` too | Each first night ended so, and was read before and after the repair | Held |
| Faults cost only time while a source is open | 43 of those nights met 101 faults: kills, power cuts, emptied disks, pauses, cuts, resets, garbled and slow links. Half aimed at the leader | All committed |
| Stages give the same table, and the next night reuses their files and hashes | Reads were held for 40 to 50 s. Nine nights had two or three open sources on one node | Held |
| No node exceeds `--memory` | The kernel's peak for each process. In 20 runs two more tables were sorted and read meanwhile | **Broken in 5 runs** |
| Every kept version is right after merges, removals, rebuilds and rollbacks | 14 chains on 4 to 12 nodes: 857 merges, 214 rebuilds, 62 rollbacks and 198 faults, with rot, drains, full and failing disks and restored backups. Each commit's D was compared, and about half were read. Tiny merges also changed `-u` and `--part-size` | Held |
| Hashes beyond memory give what a full sort would | 4.2 million keys on one node, rewritten twice | Held; 0.47 MB sent for 105 MB on the first night |
| What 0.7.0 stored takes new nights | Four chains began under it. Three spread tables of its making lost a machine during the upgrade | Held |

The kinds were the six generated workloads, the harness's shapes, equal keys, blank lines, runs of 0x00 and 0xff, keys of 32 KiB to 1 MiB, and input whose kind changes on the way.
Some also came sorted, reversed, as gzip, with CDX headers, with `-u`, or all on one node. Four seeds passed with `--nodes 4 --job-kib 90000 --shapes url capture twin`: 8, 14, 15 and 21.

## What broke

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A key that a bad cache had damaged was committed, from `--local` S3 input | A stage can end within an object. Pieces were added up by the file's position, which each node counts from 0. Two nodes' sizes then did not add up, and that skipped the check | Sums are kept for each node | `s3-bad-range-between-stages-commits` |
| A blend of a file's old and new contents was committed, from `--local` input on tmpfs | Each stage read only its own piece twice, so a mapped write between stages went unseen | The stage with the file's end digests all of it, and the leader compares that with the pieces | `overlapped_mapped_write` |
| Nodes of 64 MiB reached 64.1 to 70.2 MiB; 0.7.0 took 53 on the worst input | Buckets' bounds and samples are copies of keys, here of 1 MiB | The sort begins again in merged runs. The highest peak since is 60 MiB | `long-twins-after-urls` |
| Keys of 1 MiB among URLs took 9.7, 12.7 and 20.7 s of CPU for 80 MB; 0.7.0 took 2.4, 1.3 and 4.0 | The sampler searched and hashed a whole line each time that it picked it | With both fixes: 3.1, 1.0 and 4.5 s | None; it is a time |

The first two have one cause: stages ended the rule that one sort reads all of a local file. Both were suspected from the code, and random faults found neither.
Checksums of stripes, as for shared files, would also have mended the second, but would read all input on tmpfs twice more. The chosen check costs nothing until a stage cuts a file.

The last two hide behind the sort's choice by its first lines. Long keys alone take the old path, so a hostile input needs a megabyte of URLs in front.

## Wrong guesses

- Holding a read for 9 to 18 s makes no stage, and neither does one file by itself. Ten runs passed without testing stages, which only the logs showed.
- Two more chains reported missing keys. The client's model had kept duplicates after `merge -u`: each shortfall equalled that job's `dropped.duplicates`. Both passed once the model was mended.

## Not checked

- More than 12 nodes, more than 420 MB, real disks or power cuts, and spills that are packed, which begin at 2 GiB a node.
- Stages of shared or loaded input, and faults while hashes beyond memory are sifted.
- Processors with other vector instructions. Only unit tests compare those.
- Which counter a byte went to. The bound was checked on the report's own figures.
- After faults, the last blackout came only once repairs had ended.
