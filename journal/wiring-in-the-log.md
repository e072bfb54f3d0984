# Wiring the log into appends

[The log](../src/log/README.md) is built and tested, and nothing calls it. This is the plan for that, in steps that can each be released.
`bench/log_nodes.h` and `bench/log_bench.cpp` already do step 1 in small, with the real network, keepers and files.

## 1. Run it on the nodes

| Place | Change |
|---|---|
| `protocol/messages.proto`, `node/routes/peers.cpp` | One field for a `wal.Request`. Writes, reads and sweeps go to a `LogReplica` on workers of their own, and writes must not queue behind reads. Questions go to the appender, and news to the follower that it names |
| A new `node/log_service` | The `LogHost`: `Network`, a timer, and the boot clock in microseconds. Keep **two locks,** for the appender and for followers, and take long news on a worker. Look-ups need the follower's lock, so take such news a post at a time |
| `net/meter.h`, the report | `Counter::kLog`. It changes `Charge::tag`, so raise the protocol's version. A commit's etcd and keeper bytes are upkeep now; give `write_ahead_of_etcd` the new counter |
| `node/store` | A `LogFolder` in the data folder. Have `Keeper::keep_later_records` link it beside `data`, and run sweeps through `Catalog::keep_if_given_up` and `join` as other deletions are. A foreign folder must serve no log |
| `leader/records` | Pass the `log/` records to the appender and keep none. Its `Term` is `proof()` and `write_ahead_of_etcd`, on a thread of its own, not under `state_mutex` |
| `leader/nodes/node_registry` | Call `set_nodes`. A node that is draining, away, or whose disk is full or hung is not up. A drain ends only when `files_lacking_copies` is 0 and the head no longer needs that node |
| `node/limits.h` | `LogLimits` and the follower's bytes from `--memory`. An id takes about 56 bytes. A push is a second copy of its queue, and an open cursor keeps its generations |
| `http/metrics.cpp` | Posts and their waits; the head's `end` less `start`; `files_lacking_copies`; `LogFollower::bytes` |

## 2. Read it

Give each table a lasting number, and each version `flushed`: the `wal.Sum` of the posts that its files have. What a reader opens is **a version's files, and a position.** The version's number for users follows from the posts since `flushed`.

| Place | Change |
|---|---|
| `leader/tables/version_view`, `client/reading/view_cache` | The outline gets `flushed`, and a flag that the table is *open*. Set that by an ordinary visible write before a table's first post, and clear it after a flush that leaves none. **A table that is not open asks nobody,** and costs what it does today |
| `node/serving/lookup_service` | One follower for all open tables' ranges on this node. A look-up calls `await_span` with its narrowest span, such as one URL, and merges the cursor with its files. Tombstones hide earlier equal lines, in the files too |
| The same, when its ranges change | A follower's spans are fixed. Start a second one, and serve the new range once that has caught up |
| `client/reading/table_read`, `table_set` | A read of several ranges, or of a view, takes one position from `await_end`, and names it to each holder (`await_position`). So does a page, which is how paging repeats nothing. `cat` has no node, so it asks one |
| `client/reading/table_seeker` | Seeks for the last or closest capture use `seek` and `previous` on the log too. Ordinals and parts count only files |
| `client/reading/hot_pages` | Caches only what came from files, and still asks a holder for the log's lines |
| `client/reading/table_changes` | Between two positions, the changes are the cursor's lines |
| A range with no holder up, a version before the follower's `floor`, or a follower that is full | Any node makes a follower for that one span and read |
| `node/serving/stand_in` | Nothing: `Catalog::ask_for_log_head` is the follower's `ask_keepers` |

Takedowns apply after the merge, as now.

## 3. Flush it

A flush is a `merge` whose input is one table's frames between `flushed` and its `latest` sum. Each file's stretch is a split, read by one of its nodes with `LogReader`. Check the input against the difference of the two sums.
Resolve tombstones in order before sorting, since a line may be posted, deleted and posted again. Its commit stores the new `flushed`, and makes no new version.

Start one when a table has gathered a share of a holder's memory, when it holds back the log's `start` for long, or when the head has over 64 files. Parts, exports, backups and `verify` flush first.
Call `trim` only once no pinned version needs those lines, which is ten minutes later. Holders call `drop_through` at once, with the least `flushed` of their tables that have unflushed lines.

## 4. Post to it

| Place | Change |
|---|---|
| `client/append`, `http/append_routes` | The node that takes a post calls `encode_post`, and sends it to one leader, by epoch. A post over `kMaxPostBytes` stays a merge |
| The same, on a retry | Never go back to an earlier epoch. **A refusal is final only if no try to that same leader is unanswered;** otherwise say that the post may yet take effect. `SimulatedLogCluster::try_post` is this rule |
| `client/open_post` | The ticket is a committed position. Keep the look before the lines are read, so that a repeat which begins in time is known however long it takes. The appender has no call for that yet: expose `LogLedger::find` |
| `http/outback/deleting`, `replacing` | Look the captures up at one position, and post them as tombstones, together with the new lines. Holders add the marks of removed keys at the flush |
| `leader/tables/table_changes`, `job/versions` | `submit`, `rollback`, `restore` and `rm` post a barrier when they are accepted, and their commit sets `flushed` to its sum. A retry whose position lies before such a barrier is told that its lines were discarded. After `rm`, `trim` with `forgets_table` |
| A `merge` with removals | Flush to its barrier first, so that it removes only earlier lines |

## 5. Delete the old path

`node/uploads/appender`, `leader/jobs/append_log` (but for the ids of large posts, which can move to the barrier's), `leader/jobs/fleeting.h`, `job/live_edit.h`, and each use of `is_append`, `is_fleeting`, `store_progress` and `is_live_edit`.
Those are in `leader/jobs`, `leader/planning`, `leader/tables`, `job/versions.cpp`, `job/planning/splits.cpp` and `http/outback`. The rule for rows of appended versions goes too. An upgrade must carry over the ids in `appended/N`, and such rows must still open.

Then rewrite `docs/appends.md`, add the frames to `docs/formats.md` and [the window of etcd](writing-ahead-of-etcd.md#what-is-given-up) to `docs/catalogue.md`, and close the known issues about waiting appends.

## Traps

These come from reading the code or from the benchmarks, and none is handled yet.

- **The catalogue makes one write at a time.** A night's large manifest took 0.35 s for 3 MB, and posts would wait for it. Store such records in pieces ahead of their commit, as takedowns are.
- **A write waits up to 50 ms for a keeper that is slow,** and then for etcd. So one slow keeper sets the pace. A keeper also compacts its records under its lock, and with a million ids they have 20 MB. Neither has been timed beside a night.
- **The leader's link carries each line once for each holder, unpacked.** 200 posts a second take 280 Mbit/s of it. [On thinner links](where-the-log-ends.md#left) that is the limit.
- **The network's throttle gives a node that was idle 16 KB.** With jumbo frames or on loopback, each further 16 KB then waits for a delayed acknowledgement, so a call of 38 KB took 50 ms. Packed posts of 100 lines stay below that. Larger ones, and news, do not.
- **A frozen clock** outlasts a follower's lease as it does a read lease. Answer under a lease only once `ClockWitnesses` has cleared the moment, and drop the lease when `clock_doubted_ms` moves.
- **An epoch of a follower only rises.** After a restore that goes back in time the nodes restart, but `cluster recover` must make them start new followers, since positions may be given anew.
- **With three or five keepers,** a read that asks them can see a post whose confirmation still waits for the keepers' watches. If the leader then dies and a keeper goes back to a snapshot with its memory, that unconfirmed post can vanish again.
- **`-u` and "a repeated line is stored once"** become rules of reading and of the flush. Counts are then known only after the flush.
- **A follower that is full refuses reads.** The fallback scans the log for each, so flush early, or spill a generation to a file.
- **A file with no copy left** fails reads and flushes for good. That needs a status, and an operator's way to accept the loss.
- The byte bound: a flush that uses the holders' pushed lines in place of sending them must count those as its sorting bytes.
