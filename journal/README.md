# Journal

Each entry records a decision: the problem, the options that were measured, and why one won. Entries are not kept up to date; the
[manual](../README.md#documentation) describes today's program. Older ones say *spare* for a recovery file, *tape* for a spill buffer, *lineup* for a source set,
*fund*, *purse* and *ledger* for the job's, an attempt's and a slice's budget, and *custodian* for the replica repairer.

## The exchange

| Entry | Decision |
|---|---|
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

## Later nights and copies

| Entry | Decision |
|---|---|
| [versions](versions.md) | Tables have numbered versions that share files, apart from jobs |
| [recognising-keys](recognising-keys.md) | Last night's keys are recognised by fingerprints, not by runs that origins keep |
| [many-files](many-files.md) | What very many small files cost an appended night |
| [unsorted-nights](unsorted-nights.md) | A rewritten night sifts its input by kept hashes while keys stay on their nodes, and sorts otherwise; binning gains little |
| [starved-updates](starved-updates.md) | Updates leave enough of the bound for their ranges to be sorted by heads |
| [shared-calls](shared-calls.md) | A holder opens many updates, and their requests share calls |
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

## Input, sorting and reading

| Entry | Decision |
|---|---|
| [input](input.md) | Each node lists files for itself, and checks input roots on the open file |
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
| [storing-changes](storing-changes.md) | A night stores deltas rather than rewriting, and readers merge them |
| [start-up](start-up.md) | What makes a new process start sooner |

## The cluster

| Entry | Decision |
|---|---|
| [catalog](catalog.md) | Keepers sync each write beside etcd, which can lose one |
| [going-back-in-time](going-back-in-time.md) | Quorums that survive one restored machine, and why three machines must wait |
| [changing-a-cluster](changing-a-cluster.md) | Replacing keepers, passing on the cluster file and rotating secrets while it runs |
| [noticing-silence](noticing-silence.md) | The leader finds failures by listening and doubts itself first; pins age only while it serves |
| [full-disks](full-disks.md) | Reserve files let `rm` work on full disks |
| [memory-overruns](memory-overruns.md) | Three ways past `--memory`, and their fixes |
| [leader-memory](leader-memory.md) | The leader's state takes at most a quarter of `--memory` |

## Testing and scale

| Entry | Decision |
|---|---|
| [fault-testing](fault-testing.md) | Faults strike real processes, and a separate checker judges what clients saw; the runs of each release |
| [reliable-tests](reliable-tests.md) | Tests that do not depend on the machine's load |
| [limits](limits.md) | Trying to break the limits on size, skew, memory and bytes |
| [thousand-nodes](thousand-nodes.md) | What grew with the square of the cluster, among a thousand processes |
| [three-terabytes](three-terabytes.md) | Runs on up to a thousand machines, and why keys go whole there |
| [three-nights](three-nights.md) | Three nights on 272 and 400 machines, the loss of a rack, and why 1,000 did not commit |
| [eight-hundred](eight-hundred.md) | Three nights of 3 TB on 800 machines, and where their time went |
| [a-smaller-leader](a-smaller-leader.md) | What left `job` and `leader`, and which rules could not |
| [what-leading-costs](what-leading-costs.md) | The leader's calls, connections and CPU, from 16 to 10,000 simulated nodes |
| [ten-thousand-nodes](ten-thousand-nodes.md) | One leader suffices for 300 TB, in simulation |
| [real-leader-in-simulation](real-leader-in-simulation.md) | The simulation runs the real leader, in chains of nights and at 10,000 nodes |
| [release-0.6.0](release-0.6.0.md) | Release 0.6.0 beside 0.4.0, and which targets it meets |
| [release-0.5.0](release-0.5.0.md) | Release 0.5.0 beside 0.4.0, and which targets it meets |
| [release-0.4.0](release-0.4.0.md) | Release 0.4.0 beside 0.3.0, and which targets it meets |
| [release-0.3.0](release-0.3.0.md) | The figures of release 0.3.0, with Spark, DuckDB and 1,000 machines |
| [spark](spark.md) | How Spark was tuned to be a fair peer |
| [building](building.md) | Which packages are installed, how the Debian package links, and the sanitizers |
| [code-size](code-size.md) | The source's lines, constants and assertions, by release |

## Bugs

One entry each, fixed or open, since 0.6.0. [What the fixes cost](what-the-fixes-cost.md) has their times.

- [One disk of an abandoned history undid a restored cluster](bug-abandoned-history-undoes-restored-cluster.md)
- [Waits for a job whose clients had gone made a node refuse reads](bug-abandoned-waits-refuse-lookups.md)
- [Another catalogue overwrites the real one](bug-another-catalogue-overwrites-the-real-one.md)
- [A new file fails a `--local` job on common files](bug-arrival-fails-local-job-on-common-files.md)
- [A new file fails a `--local` job whose folders are links to one](bug-arrival-fails-local-job-on-linked-folders.md)
- [On whole-second times, a file that arrives just after a listing fails the job](bug-arrival-in-listings-second-fails-job.md)
- [Folders that arrive among busy ones fail a running job](bug-arrivals-among-busy-folders-fail-job.md)
- [Arrivals fail a job whose folder is named through a link](bug-arrivals-behind-link-fail-job.md)
- [A folder that is renamed into place fails a running job](bug-arriving-folder-fails-a-job.md)
- [A folder that is renamed into place and then marked fails a running job](bug-arriving-folder-with-marker-fails-job.md)
- [A delta that is put back over its rewritten file counts as a copy](bug-backup-over-flattened-file.md)
- [Three machines that lose one in a blackout, or four that lose two, wait for an operator](bug-blackout-waits-for-operator.md)
- [One node's broken mount fails every shared job](bug-broken-mount-fails-shared-job.md)
- [A broken S3 answer with status 200 is not retried](bug-broken-s3-answer-is-not-retried.md)
- [On busy machines, waits for a mirror without room did not end](bug-busy-machines-wait-for-room.md)
- [A cancelled job's download holds up the next job](bug-cancelled-s3-read-holds-next-job.md)
- [A CDXJ line that is not clean Unicode had no fields](bug-cdxj-line-loses-its-fields.md)
- [Two changes of the cluster looked done a moment too early](bug-change-looks-done-too-early.md)
- [`cluster down` on a copy of a local cluster's folder stopped nothing](bug-changes-miss-running-copy.md)
- [A check of a sound file fails while an older version is dropped](bug-check-fails-while-a-version-is-dropped.md)
- [Checks read the page cache, so a damaged disk passes](bug-checks-read-the-page-cache.md)
- [A cut of the client fails an upload after 30 s](bug-client-cut-fails-upload.md)
- [A clock that was set back hid a failed job, and held a mirror up](bug-clock-set-back.md)
- [A step of the clock named every node as crashed, and so did starting late](bug-clock-step-names-every-node-crashed.md)
- [One folder of a cluster that was made from a backup replaced the original's catalogue](bug-clone-folder-overwrites-catalogue.md)
- [With standard input closed, `sort -o` emptied its file](bug-closed-input-empties-output.md)
- [`collapse` gave equal lines once although they lacked its field](bug-collapse-drops-copies-without-field.md)
- [`collapse` on long lines was in no budget](bug-collapse-takes-memory.md)
- [A filter on the whole line gave nothing if it had a colon](bug-colon-in-line-filter-is-ignored.md)
- [Any cluster command rewrote relative paths](bug-commands-rewrite-relative-paths.md)
- [Connections outlived their token, and a replayed hello was charged to a job](bug-connections-outlive-secrets.md)
- [Avro files and `ar` archives commit as keys](bug-containers-commit-as-keys.md)
- [An edit that was copied to every host was ignored, and then undone](bug-copied-edit-is-undone.md)
- [A folder that was copied over another kept that one's tokens, or turned back into it](bug-copied-folder-keeps-old-record.md)
- [Both copies of a range stayed in one rack](bug-copies-stayed-in-one-rack.md)
- [A copy of a job's folder makes a node delete the real files](bug-copy-of-a-folder-deletes-the-files.md)
- [`cluster up` on a copy expelled the running cluster's etcd members](bug-copy-of-local-cluster-expels-etcd.md)
- [A removal list with CR line ends passes if a key has a control byte](bug-cr-list-with-control-byte-accepted.md)
- [A removal list with CR line ends is accepted, and removes nothing](bug-cr-removal-list-removes-nothing.md)
- [A cut of 27 s failed `load --local`](bug-cut-fails-local-load.md)
- [Damage that is found during a job is neither shown nor repaired](bug-damage-unseen-during-a-job.md)
- [An etcd member with a zeroed log or a short database never rejoins](bug-damaged-etcd-never-rejoins.md)
- [One flipped bit in a host's record damaged every host's key](bug-damaged-record-spreads.md)
- [Bytes that are damaged on their way from or to S3 become keys](bug-damaged-s3-bytes-become-keys.md)
- [One damaged S3 listing commits a table without an object](bug-damaged-s3-listing-commits-short.md)
- [Files on a dead or unmounted disk count as copies for ever](bug-dead-disk-counts-as-a-copy.md)
- [A dead disk failed a `--local` job without waiting](bug-dead-disk-fails-local-job-at-once.md)
- [A dead disk fails `load --local` at once](bug-dead-disk-fails-local-load.md)
- [A dead leader with the only source cost a job all of its patience](bug-dead-leader-costs-small-merge-all-patience.md)
- [One dead node cost a small job all of `--patience`](bug-dead-node-costs-all-patience.md)
- [A lost node failed a merge with a long removal list](bug-dead-node-fails-merge-with-removals.md)
- [One long-dead machine slowed every election](bug-dead-node-slows-every-election.md)
- [A deposed leader went on serving old versions and taken-down keys](bug-deposed-leader-serves-stale-reads.md)
- [Whether disks had room was judged by each range's past refusals](bug-disks-called-full-by-past-refusals.md)
- [`dns:` records of Java indexers, and some hosts, were not found](bug-dns-and-unicode-hosts-not-found.md)
- [A down node hides a full disk](bug-down-node-hides-full-disk.md)
- [`cluster down` on a copy stopped the original](bug-down-on-hot-copy-stops-original.md)
- [`drain` and `replace` advised each other for a dead etcd member](bug-drain-and-replace-advise-each-other.md)
- [A drain failed over an etcd member that had been given up](bug-drain-blames-given-up-member.md)
- [A drain counted a node's files, in place of asking whether all data was safe](bug-drain-counted-files.md)
- [A drain succeeded although the other disks were filled](bug-drain-succeeds-on-full-disks.md)
- [Each read held two copies of a takedown](bug-each-read-copies-the-takedown.md)
- [A client's unedited copy undid an edit that was made before the first start](bug-early-copy-undoes-first-edit.md)
- [An edit put both copies on one host](bug-edit-puts-both-copies-on-one-host.md)
- [The certificate did not name a host whose address was edited](bug-edited-address-lacks-certificate.md)
- [An empty guard was left out](bug-empty-guard-is-dropped.md)
- [Wrong usage left the last report in place](bug-empty-option-keeps-old-report.md)
- [An empty value took the next option](bug-empty-value-takes-next-option.md)
- [After `rotate --finish`, etcd still accepted the old certificate](bug-etcd-keeps-old-certificate.md)
- [etcd stays down after a restore](bug-etcd-stays-down-after-a-restore.md)
- [A cache that expires between the votes confirms its stale listing](bug-expiring-cache-confirms-stale-listing.md)
- [An export cannot resume on a node with another account number](bug-export-cannot-resume-under-other-uid.md)
- [An export ignored its folder's default ACL](bug-export-ignores-folders-default-acl.md)
- [After a crash of the S3 server an export can never be finished](bug-export-is-stuck-after-server-crash.md)
- [A half-published S3 export cannot be finished under another leader](bug-export-is-stuck-under-another-leader.md)
- [An export lands on an old mount](bug-export-lands-on-old-mount.md)
- [An export lands on the disk of a node that lacks the mount](bug-export-lands-on-one-nodes-disk.md)
- [`export --parts` gives unequal and empty files under a takedown](bug-export-parts-are-uneven-under-a-takedown.md)
- [An export held a takedown once for each part](bug-exports-copy-takedown-per-part.md)
- [Two exports mix if the server ignores `If-None-Match`](bug-exports-mix-if-condition-is-ignored.md)
- [The alert for a failed job stayed at 0](bug-failed-job-missing-from-metrics.md)
- [A failed job's report did not fit `openapi.yaml`](bug-failed-report-breaks-openapi.md)
- [A job that is refused after its upload frees its request id](bug-failed-upload-job-frees-its-request-id.md)
- [`rollback` and `DELETE` ignored their body](bug-fields-in-body-are-ignored.md)
- [A stored file is trusted by its name](bug-file-is-trusted-by-its-name.md)
- [A file that is moved between two nodes' folders is lost](bug-file-moved-between-nodes-is-lost.md)
- [A file that is moved during a listing is lost](bug-file-moved-during-listing-is-lost.md)
- [A file that is moved during a node's second look is lost](bug-file-moved-in-second-look-is-lost.md)
- [A sorted file that is moved to a down node is read again](bug-file-moved-to-down-node-is-doubled.md)
- [A file that was missing at a node's start is not taken back](bug-file-put-back-is-not-used.md)
- [A reader's filter ran for good, or took ten times `--memory`](bug-filter-never-ends.md)
- [`cluster sync` erased the first edit of a copy without a word](bug-first-edit-erased-by-sync.md)
- [After a rollback of all machines with their memory, one machine's later state undid writes](bug-fork-within-a-term.md)
- [A recent job's report could lose a few KB when the leader went](bug-fresh-report-shrinks-after-leader-change.md)
- [A full disk stops `cluster up`](bug-full-disk-stops-cluster-up.md)
- [Full disks stop etcd, and with it `rm` and reads](bug-full-disks-stop-etcd.md)
- [A full disk kept a node from starting](bug-full-disks-stop-restart.md)
- [With the real folder full, an export lands on an old mount](bug-full-folder-sends-export-to-old-mount.md)
- [A full leader with long keys passes `--memory`](bug-full-leader-passes-memory.md)
- [An origin with a full disk failed a job on shared input](bug-full-origin-fails-merge.md)
- [An owner whose disk had just filled failed a first night](bug-full-owner-fails-first-night.md)
- [A stale view with deleted files wins while folders arrive](bug-fuller-stale-view-fails-busy-job.md)
- [Disks that were given up, and one snapshot, undo a commit](bug-given-up-disks-outvote-a-commit.md)
- [A host that was given up came back and undid `cluster recover`](bug-given-up-host-undoes-recover.md)
- [A cluster that had grown stopped with the loss of one rack](bug-grown-cluster-stops-with-one-rack.md)
- [gzip that is cut after a member that ends a line commits short](bug-gzip-cut-after-whole-line.md)
- [gzip that is cut between members commits half a key](bug-gzip-cut-between-members.md)
- [Requests with no token took any amount of memory](bug-heads-take-any-memory.md)
- [The highest revision of the cluster file won, whatever it was made from](bug-highest-revision-undoes-changes.md)
- [HTTP/1.0 was refused from 32 KiB on](bug-http-1-0-refused-early.md)
- [Long lists hang on a node whose disk hangs](bug-hung-disk-hangs-long-lists.md)
- [Look-ups hang on a node whose disk hangs](bug-hung-disk-hangs-lookups.md)
- [One hung disk of three held a job](bug-hung-disk-of-three-holds-job.md)
- [Work on a node whose disk or mount hung had no time limit](bug-hung-disk-stalls-work.md)
- [After the disk of etcd's leader hung, no new leader kept office for up to 21 s](bug-hung-etcd-disk-delays-hand-over.md)
- [An export that hangs holds up all others](bug-hung-export-holds-up-s3-export.md)
- [A hung output folder failed exports to S3](bug-hung-folder-fails-s3-export.md)
- [A hung read waits on while others keep its link busy](bug-hung-read-waits-on-busy-link.md)
- [Sorts that hang on one mount fail all other jobs](bug-hung-sorts-fail-other-jobs.md)
- [An identical retry was refused](bug-identical-retry-refused.md)
- [`If-Match` overwrote a table that had another ETag](bug-if-match-passes-to-another-table.md)
- [`per_node.input_bytes` counts packed sizes](bug-input-bytes-count-packed-sizes.md)
- [An interrupted `rotate` kept the old tokens, or cut the nodes off from etcd](bug-interrupted-rotation.md)
- [The list of jobs could outgrow its message](bug-job-list-outgrows-its-message.md)
- [Lists of jobs over HTTP were in no budget](bug-job-lists-take-memory.md)
- [URLs that are not ASCII reached cdx_toolkit garbled](bug-json-garbles-urls.md)
- [A killed client's upload held up `rm` and a drain](bug-killed-upload-holds-room.md)
- [Over slow links, a large takedown deposed the leader](bug-large-takedown-deposes-leader.md)
- [A last copy on a full or read-only disk was never copied off it](bug-last-copy-stayed-on-a-full-disk.md)
- [If DNS was late at boot, nodes exited with 2 and stayed down](bug-late-dns-stops-nodes.md)
- [A node that joined a job late, and crashed, is not named](bug-late-node-crash-not-named.md)
- [A late node reads common files again if they have changed](bug-late-node-doubles-changed-file.md)
- [A late node reads common files again if their reader has lost its mount](bug-late-node-doubles-files-of-unmounted-node.md)
- [A late node reads common files again if all have been replaced](bug-late-node-doubles-replaced-files.md)
- [One machine's later snapshot undoes a rollback of all](bug-later-machine-snapshot-undoes-rollback.md)
- [A later night commits on files that it never read](bug-later-night-commits-unread-damage.md)
- [One machine's later snapshot, with a gap in it, undid a rollback of all](bug-later-snapshot-with-gap-undoes-rollback.md)
- [After a change of leader, a file that two nodes share is read twice](bug-leader-change-doubles-common-file.md)
- [A change of leader fails a `--local` job on common files](bug-leader-change-fails-local-job-on-common-files.md)
- [Losing the leader soon after a cut had healed stopped three machines](bug-leader-lost-after-healed-cut.md)
- [Losing the leader soon after a follower was cut off wholly stopped three machines](bug-leader-lost-after-isolation.md)
- [Nodes went on asking a lost leader for the plan](bug-leader-lost-as-plan-spreads.md)
- [A restart of the leader let a CRLF removal list pass](bug-leader-restart-accepts-crlf-list.md)
- [A lift during an upload applies to half the input](bug-lift-during-upload-commits-half.md)
- [A `lift` in mid-job spoilt the report](bug-lift-spoils-report.md)
- [After a `lift`, every night lacked the keys](bug-lifted-keys-never-return.md)
- [Lifted takedowns filled the leader's memory](bug-lifted-takedowns-fill-leader.md)
- [A node emptied the folder behind a linked `scratch`](bug-linked-scratch-is-emptied.md)
- [Lists of chunks could pass the byte bound](bug-lists-of-chunks-can-pass-the-bound.md)
- [A live node behind a restarted proxy was called crashed](bug-live-node-called-crashed.md)
- [`load --local` took its nodes from the client's stale file](bug-load-takes-nodes-from-stale-file.md)
- [`--local` doubles a folder that one node has on disk and another through FUSE](bug-local-doubles-beside-file-server.md)
- [`--local` on a shared FUSE mount reads each file on every node](bug-local-doubles-on-fuse-mount.md)
- [A file that two nodes share among many of their own is read twice](bug-local-doubles-one-shared-file.md)
- [`--local` on pooled disks reads only one node's file](bug-local-pooled-disks-lose-a-file.md)
- [`--local` refuses different files on separate FUSE stores](bug-local-refuses-alike-fuse-files.md)
- [`--local` on S3 reads only one node's objects if they look alike](bug-local-s3-objects-of-one-size-are-lost.md)
- [Overlapping `--local` patterns on S3 double an object](bug-local-s3-overlap-is-doubled.md)
- [In a one-machine cluster, a stale edit undid a change](bug-local-stale-edit-undoes-change.md)
- [`sync` accepted too low a `memory_bytes` on a local cluster](bug-local-sync-lowers-memory.md)
- [A list of paths with CR line ends is refused above 1 MiB](bug-long-cr-list-is-refused.md)
- [A failed download with long headers committed as keys](bug-long-http-headers-commit-as-keys.md)
- [A read of a long key fails on a thin link](bug-long-key-fails-on-thin-link.md)
- [A look-up's answer passed through the disk unchecked](bug-lookup-spool-unchecked.md)
- [A look-up's turn was held while waiting or scanning](bug-lookup-turn-held-while-waiting.md)
- [Look-ups hang as a disk begins to hang](bug-lookups-as-disk-begins-to-hang.md)
- [`ls` and the alerts hid the loss of a kept version](bug-loss-of-a-kept-version-was-hidden.md)
- [A lost cache fails a night that has an older new file](bug-lost-cache-and-late-folder-fails-job.md)
- [A lost cache fails a night](bug-lost-cache-fails-a-night.md)
- [Readers that lose their link hold up look-ups](bug-lost-readers-hold-reply-room.md)
- [Readers that lose their link hold up another reader of long keys](bug-lost-readers-hold-up-cat.md)
- [A lowered `memory_bytes` was too little for what the cluster had stored](bug-lowered-memory-is-passed.md)
- [One lucky copy restarted a wait for room](bug-lucky-copy-restarts-wait-for-room.md)
- [A backup from many elections after a rollback undid confirmed writes](bug-many-elections-hide-abandoned-history.md)
- [Many records slow an election](bug-many-records-slow-election.md)
- [Writes through a mapping commit as a blend](bug-mapped-writes-commit-as-a-blend.md)
- [With no fault, a merge failed every time: "the bound cannot pay"](bug-merge-cannot-pay-with-no-fault.md)
- [A mirror that does not fit never ends](bug-mirror-without-room-never-ends.md)
- [A mixed load takes nodes past `--memory`](bug-mixed-load-passes-memory.md)
- [A mount that hangs between two reads is never noticed](bug-mount-hangs-between-reads.md)
- [After a move, the cluster waited for a keeper that no command could name](bug-move-waits-for-unnamed-keeper.md)
- [A cluster whose addresses were edited has no leader, and names no cause](bug-moved-cluster-names-no-cause.md)
- [A cluster that was moved with its disks could not change its keepers](bug-moved-disks-freeze-keepers.md)
- [Nodes went on calling a moved node at its old address](bug-moved-node-still-called-at-old-address.md)
- [Files that 0.4.0 set aside are never taken back](bug-nameless-files-are-never-taken-back.md)
- [A revisit a few lines after its original stayed unresolved](bug-near-revisit-is-not-resolved.md)
- [A new catalogue takes the old founding](bug-new-catalogue-takes-the-old-founding.md)
- [A growing file fails a `--local` job that waits for a node](bug-new-file-fails-waiting-local-job.md)
- [A new leader gave up a paused client's upload after 7 s](bug-new-leader-drops-paused-upload.md)
- [No leader on a disk without hard links](bug-no-hard-links-no-leader.md)
- [A node that could not dial out held a `--local` night beyond its patience](bug-node-that-cannot-dial-out-holds-night.md)
- [A node with very many files stays down in silence](bug-node-with-many-files-stays-down.md)
- [A node that cannot dial out holds up a job with removals](bug-node-without-dialling-holds-removals.md)
- [Two `cluster add`s from a stale copy undid a change](bug-offline-adds-undo-change.md)
- [A committed job was later called cancelled](bug-old-commit-called-cancelled.md)
- [An old etcd member stops the cluster for a minute](bug-old-etcd-member-stops-the-cluster-for-a-minute.md)
- [Old releases destroy newer tables](bug-old-releases-destroy-newer-tables.md)
- [An old request id became free again](bug-old-request-id-is-free-again.md)
- [A request id that release 0.4.0 had stored took other input](bug-old-request-id-takes-other-input.md)
- [One file under two paths, or on two nodes, is read twice](bug-one-file-is-read-twice.md)
- [One full disk failed a merge into a spread table](bug-one-full-disk-fails-merge.md)
- [One late refusal by one disk ended the waits for a mirror](bug-one-late-refusal-fails-merge.md)
- [One odd line fails a whole filtered CDX query](bug-one-odd-line-fails-filter.md)
- [After a restore, an open read lent its takedown to new ones](bug-open-read-lends-lost-takedown.md)
- [An open upload kept all lifted takedowns of its table](bug-open-upload-keeps-lifted-takedowns.md)
- [Numbers with a leading zero were octal](bug-padded-numbers-are-octal.md)
- [cdx_toolkit ended early, with no error](bug-paging-ends-silently.md)
- [A pause of two other nodes fails the drain of a healthy one](bug-pause-of-others-fails-drain.md)
- [A paused holder of a `--remove` list stalled the job](bug-paused-holder-stalls-removal-list.md)
- [A job failed while the holders of its `--remove` list were paused](bug-paused-holders-fail-removals.md)
- [A paused publisher spoils a later export](bug-paused-publisher-spoils-a-later-export.md)
- [A paused upload lost the version that it built on](bug-paused-upload-loses-its-base.md)
- [`per_node` had no input after a late change of leader](bug-per-node-input-zero-after-leader-change.md)
- [Two files with one inode number are taken for one](bug-pooled-disks-lose-a-file.md)
- [A power cut emptied a cluster's folder that had just been copied](bug-power-cut-empties-copied-folder.md)
- [A machine that lost power cost a small job all of `--patience`](bug-power-loss-costs-all-patience.md)
- [A run that was put back did not restore its range](bug-put-back-run-was-not-used.md)
- [pywb was given another capture than it asked for](bug-pywb-gets-another-capture.md)
- [pywb found no captures of an IPv6 address](bug-pywb-misses-ipv6-host.md)
- [`job status` does not say why a fourth job waits](bug-queued-job-names-no-cause.md)
- [A queued job read a node that had been retired](bug-queued-job-reads-retired-node.md)
- [A queued `merge` committed across a `rollback` or `rm`](bug-queued-merge-survives-rollback.md)
- [An edit of the racks made a dead node a keeper](bug-rack-edit-makes-dead-node-keeper.md)
- [A raised cluster file spread from one host](bug-raised-file-spreads-from-one-host.md)
- [An edit with a raised revision is undone](bug-raised-revision-is-undone.md)
- [`secrets/installed` could be open to others](bug-readable-record-holds-the-token.md)
- [300 readers take a node of 64 MiB to over 200](bug-readers-pass-memory.md)
- [Reads starved behind the leader's scans](bug-reads-starved-behind-the-leaders-scans.md)
- [A rebuild held its range's bounds once for each origin](bug-rebuild-copies-bounds-per-origin.md)
- [A new host at a dead one's address could never be a keeper](bug-rebuilt-host-never-keeper.md)
- [`cluster recover` cannot rescue a minority of the keepers](bug-recover-cannot-rescue-a-minority.md)
- [`recover` lost a commit beside a restored keeper](bug-recover-hides-a-restored-keeper.md)
- [Cluster commands exited 0 when every node refused them](bug-refused-commands-exit-0.md)
- [A refused takedown filled the keepers' disks](bug-refused-takedown-fills-disks.md)
- [A refused upload hid a later commit from the metrics](bug-refused-upload-hides-later-commit.md)
- [A cut that resets connections fails an upload](bug-rejecting-cut-fails-upload.md)
- [A second `load` commits on damaged chunks that it never read](bug-reload-commits-unread-damage.md)
- [Loading a dataset again waits for a crawling disk](bug-reload-waits-for-crawling-disk.md)
- [A merge with removals beside another table's night stopped the cluster](bug-removal-list-deadlocks-serving.md)
- [Renewing the credentials file in place failed a job](bug-renewed-credentials-fail-job.md)
- [A new address for a host with an etcd member stopped that member](bug-renumbered-hosts-stop-etcd.md)
- [`repeated_bytes` missed ranges after all nodes restarted](bug-repeated-bytes-miss-restarts.md)
- [A repeated `drain` or `replace` exited 0 with its work undone](bug-repeated-drain-exits-0.md)
- [A repeated type spoils a CDX line's URL](bug-repeated-type-spoils-url.md)
- [`cluster replace` made a dead node a keeper](bug-replace-picks-dead-sibling.md)
- [`sort -o` opened a file with an ACL to its group](bug-replaced-file-opens-to-its-group.md)
- [Replacing a takedown lets a slow reader print its keys](bug-replaced-takedown-leaks-keys.md)
- [A report counted bytes that were stuck behind a cut](bug-report-counts-bytes-stuck-at-cut.md)
- [`total_bytes` less `etcd_bytes` was more than crossed between the nodes](bug-report-counts-etcd-bytes.md)
- [After resets, a report counted bytes that never left their machine](bug-report-counts-unsent-bytes.md)
- [`--report` emptied a file that was no report](bug-report-empties-input.md)
- [A leader that died after the verdict left a report without counts](bug-report-lacks-the-last-count.md)
- [A report missed the last bytes of a lost race](bug-report-misses-a-lost-race.md)
- [A report misses the answers to checks of copies](bug-report-misses-the-answers-to-checks.md)
- [A finished report shrank when the leader restarted](bug-report-shrinks-after-leader-change.md)
- [HTTP requests went on after their token had ended](bug-request-outlives-its-token.md)
- [Requests took a node past its memory before they had a turn](bug-requests-take-memory-before-their-turn.md)
- [After resets, a job stood still on a sound network, and failed](bug-resets-fail-small-job.md)
- [A restart from before a job was reported as a crash in it](bug-restart-before-job-called-crash.md)
- [A restarted node counted files whose names were not yet durable](bug-restart-counts-unsynced-names.md)
- [A rolling restart and a drain fail a paused upload](bug-restarts-drop-paused-load.md)
- [Another account's mapped write commits as a blend](bug-resting-mapped-write-commits-blend.md)
- [A backup from before all keepers were replaced never served](bug-restore-after-all-keepers-replaced.md)
- [After a restore, commands did not name the host that etcd waited for](bug-restore-names-no-missing-member.md)
- [After a restore, new files get the names of old ones](bug-restore-reuses-file-names.md)
- [A restored host stayed down if its file named no running node](bug-restored-host-knows-only-retired-nodes.md)
- [Restored keepers do not wait for the one that kept its disk](bug-restored-keepers-outvote-the-survivor.md)
- [Restored keepers undo the commits of one that was added after the backup](bug-restored-keepers-skip-newer-keeper.md)
- [A resume key skipped a capture](bug-resume-key-skips-a-capture.md)
- [A retry with the same lines is refused if they come another way](bug-retry-from-standard-input-is-refused.md)
- [A node that was drained while down was left out of every night after its return](bug-returned-node-stays-retired.md)
- [A returning node's unchecked copy replaces a sound one](bug-returning-copy-evicts-a-sound-one.md)
- [A returning host undid the commands that it had missed](bug-returning-host-undoes-commands.md)
- [Filters ran before `resolveRevisits`](bug-revisits-resolved-after-filter.md)
- [A rewrite within one second commits as a blend](bug-rewrite-within-a-second-commits-blend.md)
- [A file that is rewritten during an upload or a load commits as a blend](bug-rewritten-file-commits-as-a-blend.md)
- [One `rm` or `rollback` acted twice](bug-rm-or-rollback-acts-twice.md)
- [A default `rollback` brought back a version that had been undone](bug-rollback-picks-undone-version.md)
- [Cluster commands that ran as root left secrets which the node could not read](bug-root-leaves-unreadable-secrets.md)
- [Root's logs stopped an election](bug-root-logs-stop-election.md)
- [On a disk that root has overfilled, a restarted etcd member cannot write](bug-root-logs-stop-restarted-etcd.md)
- [Root's logs made the keepers' reserve useless](bug-root-logs-void-reserve.md)
- [One wrong bit in one etcd member deletes a table](bug-rot-in-etcd-deletes-a-table.md)
- [A repeated rotation locks out a node](bug-rotate-again-locks-out-node.md)
- [A rotation left the kept authority's key useless](bug-rotate-strands-authority-key.md)
- [A run's digest loses a node's kept hashes](bug-run-digest-loses-kept-hashes.md)
- [A bad range in an S3 cache commits although the ETag is checked](bug-s3-bad-cached-range-commits.md)
- [A server that streams whole objects in chunks is refused](bug-s3-chunked-whole-answer-refused.md)
- [S3 bytes that are damaged behind the end of TLS become keys](bug-s3-damage-behind-tls-commits.md)
- [A damaged continuation token commits a table short](bug-s3-damaged-token-commits-short.md)
- [An ETag that is no MD5 fails a job](bug-s3-etag-that-is-no-md5-fails-job.md)
- [An export to S3 lands in another store](bug-s3-export-lands-in-other-store.md)
- [A bit that a disk changed went into an export to S3](bug-s3-export-spool-is-unchecked.md)
- [A cache's bad copy of an S3 object commits as keys](bug-s3-lasting-damage-commits.md)
- [A cache's bad range commits if the object seems to have no checksum](bug-s3-md5-like-uuid-is-unchecked.md)
- [An S3 object that is moved during a listing is lost](bug-s3-object-moved-during-listing-is-lost.md)
- [One flipped bit from S3 fails a job](bug-s3-one-flipped-bit-fails-job.md)
- [An S3 object that does not match its MD5 commits](bug-s3-wrong-md5-is-accepted.md)
- [A CDX scan outlived its client](bug-scan-outlives-its-client.md)
- [A second upgrade undoes changes to the cluster](bug-second-upgrade-undoes-changes.md)
- [A delta's second copy counted without being read from its disk](bug-sent-delta-not-read-back.md)
- [The draft of a shared export was open to all](bug-shared-export-draft-is-open-to-all.md)
- [Nodes exported ZipNum with short blocks](bug-shared-zipnum-has-short-blocks.md)
- [A short step of the clock hid a failed job](bug-short-clock-step-hides-failed-job.md)
- [A second removal list hides one with CR line ends](bug-short-cr-list-beside-another-accepted.md)
- [A reset late in a slow read fails it](bug-short-cut-fails-slow-read.md)
- [A brief mapped write commits as a blend](bug-short-mapping-commits-blend.md)
- [A short pause of two nodes failed a `load` that was wholly stored](bug-short-pause-fails-stored-load.md)
- [A short pause of two nodes fails an upload that is wholly stored](bug-short-pause-fails-stored-upload.md)
- [Readers behind one slow link slow the whole cluster](bug-slow-readers-block-lookups.md)
- [Slow small downloads refuse look-ups](bug-slow-small-downloads-refuse-lookups.md)
- [One crawling mount holds up the listing of busy input](bug-slow-witness-holds-up-busy-job.md)
- [A small table or part waited for slow downloads](bug-small-part-waits-for-transfers.md)
- [A snapshot with its memory undid a write, on three machines](bug-snapshot-with-memory-undoes-a-write.md)
- [`sort -o /dev/fd/N` appended](bug-sort-appends-to-open-file.md)
- [`sort -o` by a container's `nobody` takes the group's rights](bug-sort-as-nobody-drops-group.md)
- [`sort -h` printed the help as its output](bug-sort-h-prints-help.md)
- [`sort` holds a zstd window for each input](bug-sort-holds-many-zstd-windows.md)
- [`sort -o` in a container gave a file to `nogroup`](bug-sort-in-container-with-foreign-group.md)
- [`sort` of very long keys needs a little more scratch than its input](bug-sort-long-keys-pass-scratch.md)
- [`sort` of many files passes its memory](bug-sort-many-files-pass-memory.md)
- [`sort -m` spoils an input that it prints to](bug-sort-merge-prints-over-input.md)
- [`sort -m` on many zstd files needs more scratch than their text](bug-sort-merge-scratch-doubles.md)
- [`sort -o` fails in a user namespace on a file with an ACL](bug-sort-refuses-acl-in-container.md)
- [`{ read header; sort; } < FILE` was refused](bug-sort-refuses-input-after-header.md)
- [`sort -o` refuses some writable files](bug-sort-refuses-writable-output.md)
- [`sort` needs twice the scratch that it states](bug-sort-scratch-exceeds-input.md)
- [`sort -o` undid a `chmod`](bug-sort-undoes-chmod.md)
- [A sound removal list with a CR inside a key is refused](bug-sound-removal-list-refused.md)
- [A space in a WARC's name moved a CDX line's fields](bug-space-in-warc-name-shifts-columns.md)
- [A stale mount on the leader fails a list of files that lies in S3](bug-stale-leader-fails-list-in-s3.md)
- [A leader with an old cluster file left an added host out of `--local` nights](bug-stale-leader-leaves-out-node.md)
- [A stale mount on the leader's machine fails every shared job](bug-stale-leader-mount-fails-shared-job.md)
- [While files arrive, one stale mount fails a job or commits it short](bug-stale-lister-of-busy-input.md)
- [A stale majority confirms stale input](bug-stale-majority-commits-short.md)
- [A job outlasted its patience if a node did not know its leader](bug-stale-node-cannot-reach-added-leader.md)
- [A node that could not store the cluster file failed its HTTP requests](bug-stale-node-fails-http.md)
- [`--report` kept last night's verdict](bug-stale-report-after-failed-submit.md)
- [A stale S3 listing on the leader commits short](bug-stale-s3-listing-on-leader-commits-short.md)
- [A keeper's start moved an etcd member to a host without etcd](bug-start-moves-member-to-host-without-etcd.md)
- [Folders that keep arriving fail jobs](bug-steady-folders-fail-job.md)
- [Folders that arrive with a fresh `_SUCCESS` can fail a job](bug-steady-marked-folders-fail-job.md)
- [A very slow HTTPS upload is closed](bug-steady-slow-tls-upload-is-closed.md)
- [A slow but steady upload or download was closed after 60 s](bug-steady-slow-transfer-is-closed.md)
- [`sync` hid a first edit that put two machines on one host](bug-synced-first-edit-doubles-host.md)
- [A job reused files that lacked the keys of a later takedown](bug-takedown-behind-upload-lifts-half.md)
- [Reads of several tables with long takedowns do not end](bug-takedown-lists-thrash-leader.md)
- [After a restore, a new takedown passed for one that was lost](bug-takedown-numbers-return-after-restore.md)
- [On full disks, one takedown leaves no leader](bug-takedown-on-full-disks-stops-the-cluster.md)
- [A long takedown kept the leader from answering](bug-takedown-starves-the-leader.md)
- [One truncated file stops its node from freeing space](bug-truncated-file-pins-the-disk.md)
- [Two restores of one backup drew the same epoch](bug-two-restores-draw-one-epoch.md)
- [Two machines with the same stale view confirm each other](bug-two-stale-machines-confirm-each-other.md)
- [Two stale witnesses overrule a sound listing](bug-two-stale-witnesses-fail-shared-job.md)
- [Two nodes without the mount fail every export](bug-two-unmounted-nodes-fail-export.md)
- [A CDX type with two parameters spoils the URL](bug-type-with-two-parameters-spoils-url.md)
- [A node that could not be dialled cost a job 49 s](bug-undiallable-node-costs-a-job.md)
- [A `--local` job waited for ever for a node that could not be dialled](bug-undiallable-node-outlasts-patience.md)
- [An unknown field, or 14 columns, silently gave too few lines](bug-unknown-field-gives-few-lines.md)
- [`unmatched` was wrong after a takedown, and marked exact](bug-unmatched-after-takedown.md)
- [`unmatched` was too high around merges under a takedown](bug-unmatched-in-merges-under-takedowns.md)
- [A leader without the mount commits what lies under the mount point](bug-unmounted-leader-commits-leftovers.md)
- [An object that the server unpacks commits short](bug-unpacked-object-commits-short.md)
- [A hung input root fails jobs that do not use it](bug-unused-hung-root-fails-jobs.md)
- [After an upgrade, later nights kept what an earlier release had misread](bug-upgrade-keeps-misread-input.md)
- [A night that was open during an upgrade had a wrong report](bug-upgrade-spoils-open-nights-report.md)
- [An upload never used a node that was down when it began](bug-upload-ignores-returned-node.md)
- [An accepted upload could have one copy, and was never repaired](bug-uploads-were-never-repaired.md)
- [A URL that ends in a word like `1/2,` is cut](bug-url-with-slashed-word-is-cut.md)
- [Jobs that waited for a node all run at once](bug-waiting-jobs-all-run.md)
- [A job that waited through a restore committed without its removals](bug-waiting-submit-loses-its-removals.md)
- [`?` leaves out names that are not ASCII](bug-wildcards-match-bytes.md)
- [The working folder's name is read as a pattern](bug-working-folder-is-read-as-a-pattern.md)
- [A write that is sent during a pause of etcd does not act](bug-write-during-etcd-pause-does-not-act.md)
- [A wrong run of the right size is served](bug-wrong-run-of-same-size.md)
