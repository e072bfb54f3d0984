# Why sorting stays within 2 D + 256 KiB a node

[The manual](../docs/byte-bound.md) states the bound and defines D. This is the argument, with the numbers that the code uses.

## Why it holds with no fault

The key space is cut into *ranges*. An *attempt* is one node's work on one range: this *owner* fetches a *slice* of
it from each *source*, which is the sorted input on some *origin* node. The bound is shared out in three parts:

| Part | Pays for |
|---|---|
| 15/8 D | Heads. Each slice keeps within its own keys' share |
| D/8 | The plan and the slices' framing, as far as the sources can prove D beforehand |
| 256 KiB a node | Fixed costs, and the rest of the plan |

### Heads

Let b be a key's distinguishing prefix within its slice, l its LCP with the key before it, and d its true distinguishing
prefix, which is at least b. An origin first sends b bytes and a few more. If that head equals another head or is a prefix
of one, it is *tied*, which proves that d is longer, and the owner asks for more. Packing never adds more than a few bytes to a
packet, so count raw bytes, and 1.5% more for calls: on a thin link, heads come in pieces of at most 12 KiB, and a packet has at least 16. Whole keys may come in pieces of 8 KiB, and are charged for those.

| Step | Least that is sent | Costs | Proves | The slice earns |
|---|---|---|---|---|
| First head | b + 2 bytes | b + 4⅛ − l | d ≥ b | 3/2 b |
| A tie at h bytes | 2 + h/4 more | 4¼ + h/4, with the ask | d ≥ h + 1 | 15/8 of the newly proven bytes |
| A whole key, in place of both | All of it | What it packs to | d ≥ b | 15/8 b |
| A CDX line's stored head of h bytes, in place of the first | All of it | What it packs to | d ≥ b | 15/8 b, but at most 3/2 h − 4 |

An origin sends more than the least, to end at a word or to save a round, only while the slice has earned more than it has
spent. It sends whole keys only if the slice's earnings cover them all. The code is `src/exchange/slice_budget.h`.

Stored heads go only if the slice's earnings cover them too. Their cap leaves, of the 15/8 (h + 1) that a tie proves, 5 + 3/8 h for that tie and its framing. Two of one
slice may be equal. Both then grow to b at their first tie, which costs a byte for each that earns 15/8.

So only the least can overspend. The first tie proves at least 3 more bytes, and each later one the whole step before it.
From h = 12 on that earns more than the next step costs. Before that, the key has the 3/8 b that its first head did not earn.
`slice_budget_test.cpp` goes through the cases:

| Key | Costs at most | How many there can be | Over the bound by at most |
|---|---|---|---|
| l ≥ 2 | 15/8 d | Any number | Nothing: it leaves d/8 |
| l ≤ 1 and d ≥ 3 | 2 d + ½, or 2 d + 4 if l = 0 | 65,536 a source, 256 of them with l = 0 | 33 KiB a source |
| d ≤ 2 | 2 d + 2 | 65,536 a job that have a tail | 128 KiB a job |

A slice also has framing. Its opening costs 150 bytes, it may spend 300 unearned, and each round of ties costs 100. A
range's shortest tied head grows by a quarter at least every second round. After 42 rounds it is over 820 bytes long and earns
the framing itself. All of this adds up to at most **3,804 bytes a slice**.

### The plan

While it sorts, each source adds up b over its keys with l ≥ 2 and over all repeats. The total, the *prefix credit* C, is at
most D. The planner (`src/job/plan_budget.cpp`) has 256 KiB a node plus C/8. It first sets aside the last column above, and:

| For | Set aside | What keeps it there |
|---|---|---|
| A node's commands, metadata, counts and their handshakes | 28 KiB a node | Three sorts, a pattern of 4,096 bytes, 1,000 bytes of file names |
| Calls that fail | 4 KiB a node | See below |
| The job's records | 16 KiB, and 256 bytes a node, for each keeper and twice for etcd | The same pattern, and a line a node in the report |
| Lists of splits | 15 times their size | Measured before planning |

It prices its plan at the worst case, and makes a coarser one until that fits. A single range always does (`sizing_test.cpp`).

| Item | Price | Share of the planner's budget |
|---|---|---|
| Samples | Their cap, once a source | An eighth at most |
| Text models | Their size, twice a node | A quarter at most |
| Splitters | Their size, twice a node and once for each copy of the catalogue | A half at most |
| Ranges | 1,500 bytes, the list of sources five times, 8 bytes a source, 64 for each copy of the catalogue, and above 32 nodes 144 for a heartbeat | The rest |
| Slices | 3,804 bytes, for sources whose first and last keys span the range | The rest |
| Handshakes | 500 bytes, once for each owner and origin, and C/64 for early ones | The rest |

A node that has sorted dials its peers ahead of the plan, for at most 1/256 of its own source's credit. A split may be sorted three times, so four times that is set aside.
The price of all handshakes is never more than that of every pair.

A sort in stages makes further sources, which the plan prices like any others. The command for a second stage fits the node's allowance. A third follows only if the one before has proven 2 MiB, and the model that goes with it is paid from the surplus.

With C = 0, shuffled input gets 20 to 40 ranges on any number of nodes. So a large cluster with few, long, unrelated keys uses
few owners. That costs time only.

### A merge

A job that only adds keys cannot start from scratch. Its base takes part in each range as one more slice. While a holder of the base owns the range, that slice crosses no link,
so its 3,804 bytes are free, and so are 15/8 of the prefixes of its keys, as far as the holders have proven them. An attempt that moves the base gives both up first.
If the ranges do not fit even so, the plan joins them, and the base is priced as one more source. [The bug](bugs/merge-cannot-pay-with-no-fault.md) has the steps.

## Why it holds under faults

Real heads cost far less than their worst case, so each finished range leaves bytes over. Say that a range's prefixes add up
to 8 MB, and its heads cost 5 MB. It has earned 15 MB, and the other 10 MB can pay for two such ranges to be done again.

The leader's `JobBudget` (`src/job/job_budget.h`) keeps the **surplus**: what is left of the bound even if every open range costs
its worst. Sorting bytes are reserved there before they are sent, and settled afterwards. An attempt is of one of two kinds:

| Kind | Is paid by | May start |
|---|---|---|
| Self-funded | Its own keys, as above. A range has one at a time | If the surplus is not negative after making good what the range's last such attempt spent |
| Prepaid | An *allowance*, which it can ask the leader to raise. Each call names the longest reply that it has paid for | If the allowance is reserved |

Allowances come from the surplus. While no self-funded attempt is open, nothing else has a claim on the prefixes, and they can
also come from all that is proven: 15/8 of C or of the finished ranges' prefixes, whichever is more.

| Sent again or in addition | Paid from |
|---|---|
| A call for heads, after its connection failed, and both hops of a relayed one | The attempt's allowance, which for a self-funded attempt starts as the framing set aside for its rounds |
| A command, a node's fourth sort, an audit | The surplus |
| A source that the plan did not know | The surplus: 33 KiB, and its slice of each open range |
| A race against a slow owner | A prepaid attempt, from half of the surplus at most |
| Tails, recovery files and rebuilds | Nothing: they are `replication` |

A late call stays open, so a pause or a cut repeats nothing. A second try through a relay is paid from the allowance before it goes, and is not tried in the first 8 s of a cut unless
the surplus could pay for the whole range again. Several requests share a call only if they are prepaid or are tails, because the origin may leave one unanswered, and keys pay for their request only once.

### Attempts follow their sources

A first night's attempt may [begin without some sources](planning-early.md), and go on when one is replaced.

| What | Paid from |
|---|---|
| An early plan | The credit of the sources that are ready. It prices a slice of every range for each source that is expected |
| More slices than that | The surplus. Open attempts are told of them only while it is not negative |
| What an attempt had from a source that it drops | Its allowance, before it asks the sources that take that one's place. So the range's keys still pay for one slice each |
| Late samples, split ranges, the second plan, samples to find where ranges lie, and the messages that change sources | The surplus |
| The attempt at a range that is split | The surplus. Until it is settled, the pieces cannot fund themselves |

The message with the final sources, and the report that records the check of an early plan, are charged even if the surplus is negative.

### Attempts are not thrown away

An attempt that is stopped has wasted its heads. So an owner keeps calling a silent origin until the leader stops it, and the
leader does so only if the job can probably pay to go on without that origin. Until then `job status` says what it waits for.

Attempts also outlive their leader. A node that returns before any audit gets its attempts back as they were. When a leader takes over, has lost track of an attempt, or a node returns that the last audit found down, it holds an **audit**
(`src/job/auditor.h`). It has all origins stop serving heads to the nodes that are down, lists the attempts under way, and reads
every node's `sort` counter. That sum replaces its prices, and it takes on the attempts that it had not known, unless what was set aside for them has been spent since. It also
audits when it is short of bytes, since the counters are usually lower than the prices. Both are upper limits, so such an audit keeps the lower, unless it has found an attempt that the prices lack.

### If nothing can pay

| Case | What happens |
|---|---|
| A node is silent, and redoing its work costs too much. A job [keeps room for one loss](bugs/dead-node-costs-all-patience.md), so this takes more than one fault, or heads that cost nearly all that they earn | The job waits. If the node returns, nothing is done twice. If it restarts, or `--patience` ends, it has crashed, and the job goes on without the bound |
| A node is slow | The job goes at its pace until other ranges have earned enough |
| Attempts keep failing, as on full disks, with every node alive | The job fails after `--patience`, within the bound, and says so |

## What this assumes

- The framing of a call is at most 100 bytes and a handshake 500. Under TLS a bare call measures 52 bytes, before the
  messages' own fields, and a handshake 496.
- Some small costs are not reserved beforehand, and must fit what the nodes' 28 KiB leave over: 16 audits of 600 bytes a node since one last found the counts within what is proven, and
  three sorts for each new leader, the final sources and the report after an early plan, a write that a keeper gets again, the second hop of a relayed command or plan, and more rounds of counts.
- An audit cannot see bytes that were lost on their way from a node that is down, nor those between two such nodes. The next audit
  after their return does.
- The cluster has at most 100 keepers.
- A merge can name its base's ranges, at about 10 bytes each in all. With next to no D left, the allowance covers over 10,000 ranges a node. A merge that cannot even pay for that fails.
- The lists of splits fit. A loaded chunk of 64 MB takes about 10 bytes to name, which its keys' prefixes pay for unless they are
  blank lines. [Such chunks](bugs/lists-of-chunks-can-pass-the-bound.md) are named in stretches, and what they cost beyond half of the nodes' allowances is paid from the budget.
  A job has at most 100 datasets of 32 loads each, and 3,072 loads of one blank line cost 136 KB of the 786 KB of three nodes.

## Details of counting

A reply is counted as its request is. Deleting a job's files counts as its
`mirror` if the table is mirrored, and otherwise as `sort`, or `load` for chunks.

A report cannot hold the bytes of its own storing, so a [record of fixed size](bugs/report-shrinks-after-leader-change.md) follows it. That and the report's
storing after a deletion are among the job's records, as priced above.

`repeated_bytes` is the part of the total that was sent again, raced, or relayed on a second hop. If an owner cannot say
how far it got with a range, as after its restart, all of the next attempt counts.

Each node puts its counts on disk every second, and before it finishes a range. A node that restarted or does not answer
is named in `unknown`, and is credited with what it saved or what others received from it, whichever is more.

`tests/test_bound.py` checks D and the bound on hostile keys, and `tests/test_honesty.py` the counters against the kernel.
`python3 -m tests.faults audit_ no_crash_` does both under each kind of fault.

## Merges, in short

A merge keeps its table's ranges, and a few new keys may prove too little of D to pay for those. The table's holders then prove the prefixes of the keys that stay, which after a removal
takes a pass over some of them. If too little D is left even so, as when nearly all is removed, the merge joins ranges and rewrites the table.
