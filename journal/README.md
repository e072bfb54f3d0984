# Journal

Each entry records a decision: the problem, the options that were measured, and why one won. Entries are not kept up to date; the
[manual](../README.md#documentation) describes today's program. Older ones say *spare* for a recovery file, *tape* for a spill buffer, *lineup* for a source set,
*fund*, *purse* and *ledger* for the job's, an attempt's and a slice's budget, and *custodian* for the replica repairer.

## The exchange

| Entry | Decision |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job's time beside its limit, phase by phase, after each big change |
| [planning-early](planning-early.md) | Planning before the slowest reader, attempts that follow their sources, splitting late ranges, and mirroring before the commit |
| [gathering-slices](gathering-slices.md) | Owners keep slices for all open ranges; why links were not full, and what filled them |
| [one-measure-of-speed](one-measure-of-speed.md) | The leader's measure of each machine's speed; times with several slow machines; keeping ordered keys at home |
| [first-night-cpu](first-night-cpu.md) | Gathers on Intel's cores, packed spills for slow disks, and a dozen tries that gained nothing |
| [pulling-slices](pulling-slices.md) | One puller makes a node's calls, and a slow node is sent no extra work |
| [smaller-wire](smaller-wire.md) | What left the network layer and the slice's path, and what stayed |
| [data-path](data-path.md) | A key's path, the roofline of each pass, and what each change saved |
| [one-fault](one-fault.md) | Which aids for slow nodes are left, and what one fault costs |
| [tails-and-copies](tails-and-copies.md) | The sorted runs stay as one copy, so each key crosses the network once before commit |
| [finding-heads](finding-heads.md) | Owners ask for more of tied heads; no hashed prefix doubling |
| [sampling](sampling.md) | Samples are spaced by front-coded bytes, not by keys or characters |
| [wire-codec](wire-codec.md) | Keys are packed by a text model that is trained once a job |
| [field-codec](field-codec.md) | A codec for blocks of CDX lines |
| [many-origins](many-origins.md) | How to pack the small slices of a thousand origins |
| [before-the-exchange](before-the-exchange.md) | Shortening the time in which links wait for the sort and the plan |
| [sending-while-sorting](sending-while-sorting.md) | A job is planned once its input is read, and a long sort goes in stages |
| [planning-while-reading](planning-while-reading.md) | Planning at half of the input gained nothing, and was removed; an origin's roofline |
| [runs-in-wire-form](runs-in-wire-form.md) | An origin deals keys into buckets, and writes one packed run that is served as stored |
| [full-links](full-links.md) | A window on each owner's calls keeps thin links full without overflowing their queues |
| [deep-queues](deep-queues.md) | A process limits how much of its link's time its bytes may fill |
| [busy-cores](busy-cores.md) | Cheaper codecs take over when the cores are the limit |
| [link-or-cores](link-or-cores.md) | The text model stays while replies queue for links, however busy the cores are |
| [cold-passes](cold-passes.md) | Fresh pages and cold tables, and faster writers of segments |
| [slow-origins](slow-origins.md) | A slow machine is relieved of ranges, since only it can serve its keys |
| [stragglers](stragglers.md) | What a dead, paused or slow node costs a job, and how the job goes round it |
| [owner-health](owner-health.md) | One pace a node decides its ranges and the races; which aids for slow nodes stayed |
| [dead-links](dead-links.md) | A silent link races two hops, so that no time limit has to fit every network |
| [repeated-work](repeated-work.md) | Work that is done again is paid for from the byte bound |
| [no-escape](no-escape.md) | Work that the bound cannot pay for waits; no node is declared lost to get round it |
| [byte-bound-proof](byte-bound-proof.md) | The argument for the bound, with every number |
| [roofline](roofline.md) | The least CPU that a first night can take, pass by pass |
| [first-night-roofline](first-night-roofline.md) | One round for CDX lines, one text model a job, and packing on thin links with `--optimize cpu` |
| [network](network.md) | Who pays for a handshake, and TLS records of our own for small idle connections |
| [large-nodes](large-nodes.md) | What was serial on eight cores, and what a job costs beside its passes |
| [starved-nodes](starved-nodes.md) | Ranges that begin together all seem late, so close races wait |
| [two-hops](two-hops.md) | Small slices through one node of each group: half a second gained on 256 machines, lost elsewhere, and taken out |

## Later nights and copies

| Entry | Decision |
|---|---|
| [following-the-change](following-the-change.md) | A small merge or removal costs only its own ranges, in the leader and in the holders |
| [larger-ranges](larger-ranges.md) | A deep table's ranges have a quarter of a node's memory; the roofline of a new key; what a wide merge waits for |
| [reconciler](reconciler.md) | One reconciler for each table replaces the repairer and the rebalancer; what is left for three copies |
| [remembered-removals](remembered-removals.md) | Removed keys leave keyed hashes in the catalogue, which origins check a submit against |
| [takedowns-in-the-feed](takedowns-in-the-feed.md) | `diff` ends with `!` lines, found from what each commit records |
| [versions](versions.md) | Tables have numbered versions that share files, apart from jobs |
| [backups](backups.md) | Spans of keys with chains of changes, and numbered indexes in place of a lock |
| [diff](diff.md) | A holder adds up the deltas between two versions |
| [recognising-keys](recognising-keys.md) | Last night's keys are recognised by fingerprints, not by runs that origins keep |
| [many-files](many-files.md) | What very many small files cost an appended night |
| [unsorted-nights](unsorted-nights.md) | A rewritten night sifts its input by kept hashes while keys stay on their nodes, and sorts otherwise; binning gains little |
| [sifting-beyond-memory](sifting-beyond-memory.md) | Hashes that outgrow the memory are joined on disk |
| [tiers-of-deltas](tiers-of-deltas.md) | Deltas are merged with each other, and small ones share a file |
| [starved-updates](starved-updates.md) | Updates leave enough of the bound for their ranges to be sorted by heads |
| [shared-calls](shared-calls.md) | A holder opens many updates, and their requests share calls |
| [bundled-commands](bundled-commands.md) | The leader calls nodes, not ranges |
| [dense-nights](dense-nights.md) | A night of 2% seeks too, and small deltas share a model |
| [small-merges](small-merges.md) | A merge of a few keys calls only their holders, and writes only their lines of the manifest |
| [appends](appends.md) | Posts are committed in groups as small merges, and each only once; an hour of them on real machines |
| [removal-lists](removal-lists.md) | A merge's long list goes only to the holders of each range |
| [takedowns](takedowns.md) | A takedown is a record that readers and later jobs obey |
| [stored-copies](stored-copies.md) | A file is damaged only if its own bytes fail a fresh look |
| [digest-cache](digest-cache.md) | When a node may skip reading last night's files |
| [reloading-datasets](reloading-datasets.md) | A dataset that is loaded again keeps its earlier loads |
| [mirror-modes](mirror-modes.md) | Mirroring after commit is the default |
| [mirror-transfer](mirror-transfer.md) | Second copies are packed with a text model |
| [pack-once](pack-once.md) | The second copy is stored as it was sent, which halves its disk |
| [racks](racks.md) | Partners stand opposite each other in a ring of racks, and one mover takes copies apart and evens them out |
| [degraded-reads](degraded-reads.md) | Readers merge a lost range from the runs, and do not wait for its rebuild |

## The stored form

| Entry | Decision |
|---|---|
| [one-stored-form](one-stored-form.md) | Both copies are the same bytes, and what that costs before commit |
| [small-blocks](small-blocks.md) | Blocks of 4 KB, their codes, and why a merge parses keys again |
| [packed-tails](packed-tails.md) | A learned code for the fields of index lines |
| [tails-on-the-wire](tails-on-the-wire.md) | Owners store the tails that origins packed |
| [key-file-5](key-file-5.md) | The two-level index, deltas as edits, and a night by seeks |
| [vector-model](vector-model.md) | The text model codes in 32 vector lanes |
| [owners-passes](owners-passes.md) | Slices stay packed while they merge, and a segment's digest comes from its proof |
| [taking-over-fields](taking-over-fields.md) | An owner looks up only the fields that a longer LCP cuts |
| [cache-misses](cache-misses.md) | Fetch the fields of a merge ahead, and give recovery files large blocks |
| [fewer-switches](fewer-switches.md) | Whole packets on idle links, and a sort that sleeps while merges run |
| [origins-passes](origins-passes.md) | Plain loads in place of gathers, and words that are asked for early |
| [check-by-age](check-by-age.md) | The scrubber's pace, and why a merge may skip its base |
| [checking-the-new-form](checking-the-new-form.md) | The promises under faults, on files with models and packed tails |

## Rules in place of votes and guesses

| Entry | Decision |
|---|---|
| [one-stored-list](one-stored-list.md) | A job's input is one list that is proved and stored |
| [output-root-identity](output-root-identity.md) | Exports go by a recorded mark in the root |
| [agreed-configuration](agreed-configuration.md) | Nodes run only what the keepers agreed on, and accept tokens under a lease |
| [hiding-is-not-deleting](hiding-is-not-deleting.md) | A `merge` applies no takedown |
| [cdx-columns-are-never-guessed](cdx-columns-are-never-guessed.md) | A field that spaces make ambiguous is unknown |
| [cdx-filters-are-right-or-refused](cdx-filters-are-right-or-refused.md) | Python's and Java's expressions get their own answers, or a 400 |
| [s3-checks](s3-checks.md) | One rule chooses an object's check |

## Input, sorting and reading

| Entry | Decision |
|---|---|
| [other-indexers](other-indexers.md) | Look-ups make Browsertrix's keys too; takedowns put each line's key into the standard form |
| [other-servers-and-clients](other-servers-and-clients.md) | S3 answers are known by their fields; empty objects are copied on Garage; clients are probed by their answer's first bytes |
| [input](input.md) | Each node lists files for itself, and checks input roots on the open file |
| [sharing-input](sharing-input.md) | Borders between shares move to the ends of files that are dear to cut |
| [s3](s3.md) | A small S3 client of our own, and exports that nodes write into a draft |
| [input-formats](input-formats.md) | Files that are not lines of keys are refused, not converted |
| [inflate](inflate.md) | gzip is unpacked by a decoder of our own, several files at once |
| [local-sort](local-sort.md) | The sorter, its runs and its parallel merge, against DuckDB and GNU sort |
| [local-sort-passes](local-sort-passes.md) | Eight ways to make the local sort cheaper; large gains must come from not sorting |
| [client](client.md) | Even export files, loads that lose a node, and a thread for each HTTP connection |
| [cdx-clients](cdx-clients.md) | What pywb, cdx_toolkit and the `wayback` client expect of a CDX server |
| [stalled-uploads](stalled-uploads.md) | An upload goes round a node that hangs, crawls or cannot dial out |
| [hung-disks](hung-disks.md) | A job commits without the runs of a disk that hangs |
| [uploads](uploads.md) | Chunks are finished and sent one after another, and an HTTP body is stored as it arrives |
| [client-descriptors](client-descriptors.md) | A client keeps its connections within half of its limit on open files |
| [serving](serving.md) | Look-ups and downloads take turns apart, so one cannot starve the other |
| [read-leases](read-leases.md) | Nodes answer look-ups without the leader, under a lease from the keepers |
| [short-lookups](short-lookups.md) | What shortened a look-up's path, and put it ahead of jobs |
| [cdx-seeks](cdx-seeks.md) | The last and the closest captures are found by seeks, with the answers of a scan |
| [views](views.md) | Readers merge a view's tables, from versions that were current together |
| [storing-changes](storing-changes.md) | A night stores deltas rather than rewriting, and readers merge them |
| [start-up](start-up.md) | What makes a new process start sooner |

## The cluster

| Entry | Decision |
|---|---|
| [the-log](the-log.md) | A replicated log for posts: built and simulated, and not yet in use |
| [where-the-log-ends](where-the-log-ends.md) | Five ways for a read to learn where the log ends, among 500 nodes |
| [writing-ahead-of-etcd](writing-ahead-of-etcd.md) | Why only the log's commits skip etcd's round |
| [wiring-in-the-log](wiring-in-the-log.md) | Each place to change for appends by the log, what gets deleted, and the traps |
| [catalog](catalog.md) | Keepers sync each write beside etcd, which can lose one |
| [going-back-in-time](going-back-in-time.md) | Quorums that survive one restored machine, and why three machines must wait |
| [changing-a-cluster](changing-a-cluster.md) | Replacing keepers, passing on the cluster file and rotating secrets while it runs |
| [tokens](tokens.md) | Tokens with one right are kept as hashes among the agreed secrets |
| [noticing-silence](noticing-silence.md) | The leader finds failures by listening and doubts itself first; pins age only while it serves |
| [full-disks](full-disks.md) | Reserve files let `rm` work on full disks |
| [memory-overruns](memory-overruns.md) | Three ways past `--memory`, and their fixes |
| [leader-memory](leader-memory.md) | The leader's state takes at most a quarter of `--memory` |

## Testing and scale

| Entry | Decision |
|---|---|
| [job-explain](job-explain.md) | Nodes keep a log of their links, cores and disks, and the client asks for it |
| [full-size-rig](full-size-rig.md) | Slow cores and disks on one machine, checked against 64 real ones |
| [real-storage-in-simulation](real-storage-in-simulation.md) | The real store and keepers under the simulated leader; which planted bugs that finds |
| [checking-the-new-scheduler-and-reconciler](checking-the-new-scheduler-and-reconciler.md) | What a model that wrote none of it found, what it tried in vain, and its verdicts on the changed tests |
| [fault-testing](fault-testing.md) | Faults strike real processes, and a separate checker judges what clients saw; the runs of each release |
| [checking-the-new-night](checking-the-new-night.md) | The promises under faults, on packed runs, stages, tiers and bundles |
| [checking-reads-and-appends](checking-reads-and-appends.md) | The promises under faults, on leased reads, appends, tokens and views |
| [timing-every-feature](timing-every-feature.md) | Every feature beside 0.7.0 on untuned lines, quicker CDX scans, and an hour of appends |
| [checking-the-release](checking-the-release.md) | The promises of 0.8.0 against an exact model, and the runs of that release |
| [reliable-tests](reliable-tests.md) | Tests that do not depend on the machine's load |
| [limits](limits.md) | Trying to break the limits on size, skew, memory and bytes |
| [thousand-nodes](thousand-nodes.md) | What grew with the square of the cluster, among a thousand processes |
| [three-terabytes](three-terabytes.md) | Runs on up to a thousand machines, and why keys go whole there |
| [three-nights](three-nights.md) | Three nights on 272 and 400 machines, the loss of a rack, and why 1,000 did not commit |
| [eight-hundred](eight-hundred.md) | Three nights of 3 TB on 800 machines, and where their time went |
| [real-256](real-256.md) | First nights, small nights and look-ups on 256 machines, after the redesigns |
| [wide-links](wide-links.md) | Why links idle on real machines, the roofline, and nights on 256 and 500 |
| [a-smaller-leader](a-smaller-leader.md) | What left `job` and `leader`, and which rules could not |
| [what-leading-costs](what-leading-costs.md) | The leader's calls, connections and CPU, from 16 to 10,000 simulated nodes |
| [large-table](large-table.md) | 100 GB of captures, a day at a time, and what grew with it |
| [deep-targets](deep-targets.md) | Each cost of a deep table at three sizes, longer reads of spills, and why some targets are missed |
| [deep-leader](deep-leader.md) | The leader of 135 TB with 30 versions, in simulation |
| [ten-thousand-nodes](ten-thousand-nodes.md) | One leader suffices for 300 TB, in simulation |
| [real-leader-in-simulation](real-leader-in-simulation.md) | The simulation runs the real leader, in chains of nights and at 10,000 nodes |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The fixes after 0.6.0, timed beside it |
| [checking-0.9.0](checking-0.9.0.md) | The promises of 0.9.0 against a record of clients, and the runs of that release |
| [what-the-later-fixes-cost](what-the-later-fixes-cost.md) | The fixes after 0.8.0, timed beside it |
| [changed-tests](changed-tests.md) | Which tests changed with the fixes after 0.8.0, and why |
| [releases](releases.md) | The commit of each release, and of the first working version |
| [release-0.8.0](release-0.8.0.md) | Release 0.8.0 beside 0.7.0, Spark and DuckDB, and which targets it meets |
| [release-0.6.0](release-0.6.0.md) | Release 0.6.0 beside 0.4.0, and which targets it meets |
| [release-0.5.0](release-0.5.0.md) | Release 0.5.0 beside 0.4.0, and which targets it meets |
| [release-0.4.0](release-0.4.0.md) | Release 0.4.0 beside 0.3.0, and which targets it meets |
| [release-0.3.0](release-0.3.0.md) | The figures of release 0.3.0, with Spark, DuckDB and 1,000 machines |
| [spark](spark.md) | How Spark was tuned to be a fair peer |
| [building](building.md) | Which packages are installed, how the Debian package links, and the sanitizers |
| [code-size](code-size.md) | The source's lines, constants and assertions, by release |
| [quick-ci](quick-ci.md) | Compile common code once, start the longest tests first, and build beside waiting tests |

## Bugs

[Each bug since 0.6.0](bugs/README.md) has an entry of its own.
