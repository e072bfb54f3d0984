# Where the time goes

One table for each big change, from the main job at full size: how long it took beside the limit, when each phase ended, what the machines did meanwhile, and why the last were last.

## Release 0.9.0, on 500 machines

One run of 8805faf4 at full size: 3 TB, or 29 billion shuffled SURT keys that it was not tuned to. 800 machines were not to be had, so **500** each had 6 GB, uncached.
Each had one core, 4 GiB, 100 Mbit/s, TLS and `--memory 2G`, in 20 racks. Traffic goes through tunnels that use the same core, and machines differ in speed.
After both merges, all machines read the table back. Its order, count, bytes and digest were right; D was not compared. The figures are from the jobs' reports, and from each machine's kernel counters (`/proc/stat`, `/proc/net/dev` and `/proc/diskstats`), read once a second.

| Seconds | First night | Until mirrored | A merge of 0.1% | A merge of 2% |
|---|---|---|---|---|
| It took; its client waited | **171**; 174.5 | **259** | **8.9**; 11.3 | **21.4**; 24.8 |
| The limit: its bytes, spread evenly, at the links' full rate | **84** | 144 | 0.3 | 3.7 |
| MB a machine | 1,051 | 1,799 | 3.6 | 46 |
| Input read: half of the machines / 90% / the last | 11.5 / 16.5 / **33.5** | | | |
| The plan is out | 36 | | 2.0 | 2.5 |
| Sorted | 72 / 80 / 123 | | 1.6 / 1.6 / 1.7 | 1.7 / 1.8 / 2.1 |
| Ranges done; or copies sent | 163 / 165 / 171 | 242 / 247 / 258 | 6.2 / 7.0 / 8.5 | 15.3 / 17.3 / 20.5 |
| Up to the 90%: computing; sending; both | 20%; 36%; 26% | | 19%; 0; 0 | 45%; 1%; 2% |
| On disk | 1% | | 0 | 0 |
| Waiting for the plan; for other machines | **16%**; 2% | | 33%; 48% | 18%; 34% |
| A median process's CPU | 66 | | 1.8 | 9.7 |
| Its disk, GB read; written | 14.5; 7.5 | | 0.39; 0.005 | 0.46; 0.10 |
| Why the last were last | Three slow machines held up the plan: their hosts took up to half of the core, or their kernels were slow. At the end, the last owners had slightly more bytes | Some links had more to send | Slower machines, or waiting for them | The same |

A machine's second counts as *computing* if its core was over 85% busy, and as *sending* if its link was over 70% full.

| The first night's seconds | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-70 | 70-80 | 80-150 | 150-160 | 160-170 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Mean Mbit/s received | 0 | 0 | 0 | 13 | 68 | 26 | 40 | 63 | 80 | 74 | 21 |
| Mean core idle, % | 18 | 46 | 84 | 60 | 0 | 0 | 3 | 20 | 34 | 20 | 63 |

**Links and cores take turns.** Links are empty for 36 s, and then half empty for 40 while all sorting runs ahead. After that a third of each core is idle.

Two more limits are nearer than the links' full rate. A bare TCP all-to-all on the same machines carried 82 Mbit/s for a median machine, which would be **102 s** for these bytes; the mirror's few long streams carried 91.
And a core was busy for **111 s**: 66 in the process, 32 in the tunnel and kernel, and 13 taken by its host.

| Single requests, on that table | Typical | Slowest | The limit |
|---|---|---|---|
| A look-up, from 2,000 clients on the same cores, at 87,000 a second | 9 ms | 126 ms for a median machine's slowest 1% | One round trip, about 2 ms |
| A post of 100 lines, from one writer (7 posts) | **1.2 s** | 3.9 s | Two round trips and a sync, about 5 ms |
| From 20 writers: 5 a second in all | **3.8 s** | 5.7 s | |
| After one machine of the 500 was destroyed | | **None confirmed for 73 s** | |

## Release 0.9.0, on 64 machines

The same kind of machine, with 6 GB of generated URLs each. These are the figures of [`job explain`](job-explain.md), added to 0.9.0, from single runs that were read back exact, D included. [full-size-rig.md](full-size-rig.md) says what they mean for the rig.

| Seconds | First night | Until mirrored | With disks of 150 MB/s each way | A merge of 2% |
|---|---|---|---|---|
| It took; the release itself, just before | **165.9**; 160.5 | **281.7**; 291.6 | **182.7** | **15.6**; 15.6 |
| The limit: its bytes, spread evenly, at the links' full rate | **99** | 193 | 99 | 4.3 |
| A core was busy for | 111 | 156 | 115 | 11.3 |
| Input read: half of the machines / 90% / the last | 14 / 21 / **32** | | 43 / 44 / 46 | 0.6 / 0.8 / 0.9 |
| Sorted | 86 / 115 / 131 | | 103 / 125 / 144 | The same |
| Ranges done; or copies sent | 161 / 164 / 166 | 274 / 279 / 282 | 178 / 181 / 183 | 14.1 / 14.8 / 15.6 |
| Up to the 90%: computing; sending; both | 11%; 36%; 38% | 0; 82%; 11% | 3%; 35%; 33% | 56%; 12%; 1% |
| On disk | 1% | 0 | **24%** | 0 |
| Waiting for the plan; for other machines | **11%**; 3% | 0; 6% | 1%; 4% | 7%; 24% |
| Why the last were last | Slower machines read and sorted last. The last owners had 6% more bytes | Up to 9% more to send | The same as the first night | Up to a fifth more CPU |

## The early plan and kept slices, on 500 machines

The question: do links stay full from the plan on when each owner gathers from 500 origins, and what does the job wait for then? The dip to 26 Mbit/s showed neither on 64 machines nor on the rig, so only full size can tell.

One run of 4c1931d6, and then one of 0.9.0 on the same machines and keys: 3 TB of generated URLs, in the setting above. These keys pack less well than the earlier ones, and these machines were slower, so compare only within this table.

**The table was not read back, so these runs are unchecked** beyond the digests that every commit compares. All 500 hosts began `ls` and `cat --part` at once. Each opens the table's 17,700 ranges at the leader, whose one core was then full for 70 s,
and 407 hosts gave up after 20 s. The nodes were stopped before that was noticed. The reports were lost too, so 0.9.0 has only its client's waits and the kernels' counters. Next time stagger the readers, or mend that open.

| Seconds | First night | Until mirrored | A merge of 0.1% | A merge of 2% |
|---|---|---|---|---|
| It took; its client waited | **188**; 191 | **308** | **14.0**; 17.0 | **34.9**; 38.7 |
| 0.9.0's client waited | 216 | about 348 | 17.3 | 35.5 |
| The limit: its bytes, spread evenly, at the links' full rate | **101** | 194 | 0.3 | 4.3 |
| A core was busy for, on average | **143** | 185 | 4.3 | 17.5 |
| A median process's CPU; 0.9.0's | 89; 86 | 109 | 2.3 | 12.5 |
| Input read: half of the machines / 90% / the last | 18.5 / 27.2 / 41.8 | | 2.1 / 2.1 / 2.3 | 2.6 / 2.8 / 4.1 |
| The plan is out | 28; in 0.9.0 about 55 | | 2.6 | 4.4 |
| Sorted | 90 / 122 / **166** | | As read | As read |
| Ranges done; or copies sent | 177 / 181 / 188 | 286 / 296 / 308 | 8.6 / 9.9 / 13.7 | 21.0 / 24.3 / **33.7** |
| Up to the 90%: computing; sending; both | 16%; 19%; 52% | 2%; 78%; 11% | 33%; 0; 0 | 57%; 1%; 3% |
| On disk | 2% | 0 | 2% | 0 |
| Waiting for the listing; the plan; other machines | 2%; 4%; 6% | 0; 0; 9% | 18%; 8%; 39% | 8%; 8%; 24% |
| A median disk, GiB read; written | 14.5; 8.0 | 17.3; 9.8 | 0.18; 0.008 | 0.77; 0.19 |
| Why the last were last | Three machines needed 85 to 90 s of CPU to sort, where the median needed 50, and they own ranges too | A fifth more to send | A slower machine | Machines that needed 16 to 18 s of CPU, against 10 |

| The first night's seconds, from | 0 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Mean Mbit/s received | 0 | 40 | 77 | 78 | 75 | 78 | 77 | 66 | 48 | | |
| In 0.9.0 | 0 | 0 | 16 | 67 | 68 | 52 | 59 | 77 | 78 | 70 | 42 |
| Mean core idle, % | 14 | 24 | 0 | 3 | 9 | 15 | 20 | 30 | 29 | | |
| In 0.9.0 | 21 | 71 | 54 | 0 | 8 | 15 | 15 | 28 | 30 | 27 | 28 |

Links now start 26 s sooner, and the dip is gone. That gives **0.88 of 0.9.0's time**, where the aim is 0.65. Waiting is down to an eighth, so what stands in the way is no longer mainly coordination:

1. **The cores.** They are busy for 143 s, which is already above 0.65 of 0.9.0's time. 89 s are the process's, 22 were taken by the hosts, and the rest is the tunnel and kernel. This build had gained no CPU at this width.
2. **Links carry 77 Mbit/s** in the exchange, even with a fifth of the core idle, and 90 in the mirror. A slice has about 60 KB and is a call of its own. At 90 the same bytes would take 19 s less.
3. **No link is used for 30 s,** while the input is read. Only stages can mend that.
4. **The last 45 s** have emptying links. No range can be merged until the three slowest sorts end, and the leader held back the small ranges until second 150.

The merges gained nothing. The leader's passes were not what they waited for at this size. The verdict takes 1.1 to 1.3 s to be stored, and the counts end 1.3 s later. In the small merge cores are full for two seconds with only 37% in the process, perhaps for dialling 500 peers.

## The same changes, on 64 machines

The questions: is the new exchange exact on real machines, which the run above left open, and what do disks of 150 MB/s cost it? 64 machines answer both.

Single runs of 9bde6bef and 0.9.0 on the same machines, with 6 GB each, in the order of the columns. The first was read back after its merges: order, count, digest and D were right. The others were not read back.

| Seconds | Now | 0.9.0 | Now, with disks of 150 MB/s | Now, again |
|---|---|---|---|---|
| To commit; the links' limit is 99 | **156.5** | **158.8** | 175.6 | **150.2** |
| Until mirrored; the limit is 194 | 277 | 304 | | |
| A core was busy for; a median process's CPU | 120; 91 | 120; 86 | 132; 102 | 116; 88 |
| Input read: half of the machines / 90% / the last | 19 / 24 / 41 | 13.5 / 16 / 21, by the disks' counters | 43 / 44 / 45 | 15 / 21 / 31 |
| The plan is out | 23 | 23 | 45 | 19 |
| Sorted | 84 / 96 / 109 | 90 / 99 / 118 | 125 / 133 / 139 | 79 / 94 / 111 |
| Ranges done | 155 / 156 / 156 | 155 / 157 / 159 | 174 / 175 / 176 | 149 / 149 / 150 |
| Up to the 90%: computing; sending; both | 7%; 26%; 56% | 9%; 35%; 45% | 2%; 18%; 53% | 10%; 27%; 56% |
| On disk; waiting | 7%; 5% | 2%; 9% | 23%; 4% | 2%; 5% |
| A merge of 0.1%; of 2%, until its client returns | 3.6; 18.1 | 5.5; 19.3 | | |

**At this width the commit gains only 1 to 5%.** 0.9.0 met no slow reader in its run, and so had little waiting to remove, while both new runs with fast disks met one and did not wait for it. The long tail is now a second.
Links still carry 77 Mbit/s for 130 s, with up to 39% of the core idle, and nothing for the first 20. So the next gains are in long streams and in stages. The process takes 2 to 5% more CPU than in 0.9.0.

Slow disks cost 1.12 and 1.17 times the two runs with fast ones. Reading the input is all of that. Packed spills wrote 6.0 GiB in place of 7.9, for 12 s more CPU.
