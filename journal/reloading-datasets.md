# Loading a dataset again

**The problem.** A job knew a dataset only by the id of its load. After each reload it sorted everything and compared every key, even if the files were the same, and the
load itself had sent every file twice over. The fault case `night_chain_dataset` failed for that.

Only the last option was built. The others were weighed on paper.

| Option | Verdict |
|---|---|
| No chunk spans two files, and the job skips the chunks of known files | Each file needs a chunk, and one more for its header lines. Naming them counts as sorting bytes, 150 KB a node at 1,024 files. The load still sends everything |
| Record which frames of a chunk are of which file | Sixteen threads mix every chunk. The load still sends everything |
| **A load that has all of the dataset's files stores only the others, and keeps the earlier loads** | Kept. It is what `submit` does with a client's files, and jobs already skipped the loads that their base holds |

In that case an unchanged night sent 139 KB, against the first night's 6,169 KB and a limit of 2%. It now passes. The load sends no chunk at all.

A load commits only when the earlier loads' chunks have two copies too, and one that finds a chunk lost stores everything. `night_holder_down_dataset` and
`night_dataset_partly_lost` each fail without its check. Every job names all of a dataset's loads, so the 33rd starts afresh, and that night compares keys. So does a night
after `rm --dataset`, or under another name.
