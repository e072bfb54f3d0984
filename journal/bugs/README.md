# Bugs

One entry each, fixed or open, since 0.6.0, by cause (model-labelled). [What the fixes cost](../what-the-fixes-cost.md) has their times.

## Machines saw different input, or it changed while it was listed or read

- [A new file fails a `--local` job on common files](arrival-fails-local-job-on-common-files.md)
- [A new file fails a `--local` job whose folders are links to one](arrival-fails-local-job-on-linked-folders.md)
- [On whole-second times, a file that arrives just after a listing fails the job](arrival-in-listings-second-fails-job.md)
- [Folders that arrive among busy ones fail a running job](arrivals-among-busy-folders-fail-job.md)
- [Arrivals fail a job whose folder is named through a link](arrivals-behind-link-fail-job.md)
- [A folder that is renamed into place fails a running job](arriving-folder-fails-a-job.md)
- [A folder that is renamed into place and then marked fails a running job](arriving-folder-with-marker-fails-job.md)
- [One node's broken mount fails every shared job](broken-mount-fails-shared-job.md)
- [One damaged S3 listing commits a table without an object](damaged-s3-listing-commits-short.md)
- [A cache that expires between the votes confirms its stale listing](expiring-cache-confirms-stale-listing.md)
- [A file that is moved between two nodes' folders is lost](file-moved-between-nodes-is-lost.md)
- [A file that is moved during a listing is lost](file-moved-during-listing-is-lost.md)
- [A file that is moved during a node's second look is lost](file-moved-in-second-look-is-lost.md)
- [A sorted file that is moved to a down node is read again](file-moved-to-down-node-is-doubled.md)
- [A stale view with deleted files wins while folders arrive](fuller-stale-view-fails-busy-job.md)
- [A late node reads common files again if they have changed](late-node-doubles-changed-file.md)
- [A late node reads common files again if their reader has lost its mount](late-node-doubles-files-of-unmounted-node.md)
- [A late node reads common files again if all have been replaced](late-node-doubles-replaced-files.md)
- [After a change of leader, a file that two nodes share is read twice](leader-change-doubles-common-file.md)
- [A change of leader fails a `--local` job on common files](leader-change-fails-local-job-on-common-files.md)
- [`--local` doubles a folder that one node has on disk and another through FUSE](local-doubles-beside-file-server.md)
- [`--local` on a shared FUSE mount reads each file on every node](local-doubles-on-fuse-mount.md)
- [A file that two nodes share among many of their own is read twice](local-doubles-one-shared-file.md)
- [`--local` on pooled disks reads only one node's file](local-pooled-disks-lose-a-file.md)
- [`--local` refuses different files on separate FUSE stores](local-refuses-alike-fuse-files.md)
- [`--local` on S3 reads only one node's objects if they look alike](local-s3-objects-of-one-size-are-lost.md)
- [Overlapping `--local` patterns on S3 double an object](local-s3-overlap-is-doubled.md)
- [Writes through a mapping commit as a blend](mapped-writes-commit-as-a-blend.md)
- [A growing file fails a `--local` job that waits for a node](new-file-fails-waiting-local-job.md)
- [One file under two paths, or on two nodes, is read twice](one-file-is-read-twice.md)
- [Two files with one inode number are taken for one](pooled-disks-lose-a-file.md)
- [A queued job read a node that had been retired](queued-job-reads-retired-node.md)
- [Another account's mapped write commits as a blend](resting-mapped-write-commits-blend.md)
- [A rewrite within one second commits as a blend](rewrite-within-a-second-commits-blend.md)
- [A file that is rewritten during an upload or a load commits as a blend](rewritten-file-commits-as-a-blend.md)
- [An S3 object that is moved during a listing is lost](s3-object-moved-during-listing-is-lost.md)
- [A brief mapped write commits as a blend](short-mapping-commits-blend.md)
- [A crawling machine earned more time by its own slow answer](slow-answer-earns-witness-more-time.md)
- [One crawling mount holds up the listing of busy input](slow-witness-holds-up-busy-job.md)
- [A stale mount on the leader fails a list of files that lies in S3](stale-leader-fails-list-in-s3.md)
- [A leader with an old cluster file left an added host out of `--local` nights](stale-leader-leaves-out-node.md)
- [A stale mount on the leader's machine fails every shared job](stale-leader-mount-fails-shared-job.md)
- [While files arrive, one stale mount fails a job or commits it short](stale-lister-of-busy-input.md)
- [A stale majority confirms stale input](stale-majority-commits-short.md)
- [A stale S3 listing on the leader commits short](stale-s3-listing-on-leader-commits-short.md)
- [Folders that keep arriving fail jobs](steady-folders-fail-job.md)
- [Folders that arrive with a fresh `_SUCCESS` can fail a job](steady-marked-folders-fail-job.md)
- [Two machines with the same stale view confirm each other](two-stale-machines-confirm-each-other.md)
- [Two stale witnesses overrule a sound listing](two-stale-witnesses-fail-shared-job.md)
- [A leader without the mount commits what lies under the mount point](unmounted-leader-commits-leftovers.md)
- [After an upgrade, later nights kept what an earlier release had misread](upgrade-keeps-misread-input.md)

## A disk or a catalogue went back in time, or was another's

- [One disk of an abandoned history undid a restored cluster](abandoned-history-undoes-restored-cluster.md)
- [Another catalogue overwrites the real one](another-catalogue-overwrites-the-real-one.md)
- [A delta that is put back over its rewritten file counts as a copy](backup-over-flattened-file.md)
- [Three machines that lose one in a blackout, or four that lose two, wait for an operator](blackout-waits-for-operator.md)
- [One folder of a cluster that was made from a backup replaced the original's catalogue](clone-folder-overwrites-catalogue.md)
- [A folder that was copied over another kept that one's tokens, or turned back into it](copied-folder-keeps-old-record.md)
- [A copy of a job's folder makes a node delete the real files](copy-of-a-folder-deletes-the-files.md)
- [One flipped bit in a host's record damaged every host's key](damaged-record-spreads.md)
- [etcd stays down after a restore](etcd-stays-down-after-a-restore.md)
- [After a rollback of all machines with their memory, one machine's later state undid writes](fork-within-a-term.md)
- [Disks that were given up, and one snapshot, undo a commit](given-up-disks-outvote-a-commit.md)
- [One machine's later snapshot undoes a rollback of all](later-machine-snapshot-undoes-rollback.md)
- [One machine's later snapshot, with a gap in it, undid a rollback of all](later-snapshot-with-gap-undoes-rollback.md)
- [A backup from many elections after a rollback undid confirmed writes](many-elections-hide-abandoned-history.md)
- [A new catalogue takes the old founding](new-catalogue-takes-the-old-founding.md)
- [`cluster recover` cannot rescue a minority of the keepers](recover-cannot-rescue-a-minority.md)
- [`recover` lost a commit beside a restored keeper](recover-hides-a-restored-keeper.md)
- [A backup from before all keepers were replaced never served](restore-after-all-keepers-replaced.md)
- [After a restore, commands did not name the host that etcd waited for](restore-names-no-missing-member.md)
- [After a restore, new files get the names of old ones](restore-reuses-file-names.md)
- [A restored host stayed down if its file named no running node](restored-host-knows-only-retired-nodes.md)
- [Restored keepers do not wait for the one that kept its disk](restored-keepers-outvote-the-survivor.md)
- [Restored keepers undo the commits of one that was added after the backup](restored-keepers-skip-newer-keeper.md)
- [One wrong bit in one etcd member deletes a table](rot-in-etcd-deletes-a-table.md)
- [A snapshot with its memory undid a write, on three machines](snapshot-with-memory-undoes-a-write.md)
- [After a restore, a new takedown passed for one that was lost](takedown-numbers-return-after-restore.md)
- [Two restores of one backup drew the same epoch](two-restores-draw-one-epoch.md)

## Hosts disagreed on the cluster file or the secrets

- [Two changes of the cluster looked done a moment too early](change-looks-done-too-early.md)
- [`cluster down` on a copy of a local cluster's folder stopped nothing](changes-miss-running-copy.md)
- [Any cluster command rewrote relative paths](commands-rewrite-relative-paths.md)
- [Connections outlived their token, and a replayed hello was charged to a job](connections-outlive-secrets.md)
- [An edit that was copied to every host was ignored, and then undone](copied-edit-is-undone.md)
- [`cluster up` on a copy expelled the running cluster's etcd members](copy-of-local-cluster-expels-etcd.md)
- [`cluster down` on a copy stopped the original](down-on-hot-copy-stops-original.md)
- [A client's unedited copy undid an edit that was made before the first start](early-copy-undoes-first-edit.md)
- [An edit put both copies on one host](edit-puts-both-copies-on-one-host.md)
- [The certificate did not name a host whose address was edited](edited-address-lacks-certificate.md)
- [After `rotate --finish`, etcd still accepted the old certificate](etcd-keeps-old-certificate.md)
- [`cluster sync` erased the first edit of a copy without a word](first-edit-erased-by-sync.md)
- [A host that was given up came back and undid `cluster recover`](given-up-host-undoes-recover.md)
- [A cluster that had grown stopped with the loss of one rack](grown-cluster-stops-with-one-rack.md)
- [The highest revision of the cluster file won, whatever it was made from](highest-revision-undoes-changes.md)
- [An interrupted `rotate` kept the old tokens, or cut the nodes off from etcd](interrupted-rotation.md)
- [`load --local` took its nodes from the client's stale file](load-takes-nodes-from-stale-file.md)
- [In a one-machine cluster, a stale edit undid a change](local-stale-edit-undoes-change.md)
- [`sync` accepted too low a `memory_bytes` on a local cluster](local-sync-lowers-memory.md)
- [A lowered `memory_bytes` was too little for what the cluster had stored](lowered-memory-is-passed.md)
- [After a move, the cluster waited for a keeper that no command could name](move-waits-for-unnamed-keeper.md)
- [A cluster whose addresses were edited has no leader, and names no cause](moved-cluster-names-no-cause.md)
- [A cluster that was moved with its disks could not change its keepers](moved-disks-freeze-keepers.md)
- [Nodes went on calling a moved node at its old address](moved-node-still-called-at-old-address.md)
- [Two `cluster add`s from a stale copy undid a change](offline-adds-undo-change.md)
- [A power cut emptied a cluster's folder that had just been copied](power-cut-empties-copied-folder.md)
- [An edit of the racks made a dead node a keeper](rack-edit-makes-dead-node-keeper.md)
- [A raised cluster file spread from one host](raised-file-spreads-from-one-host.md)
- [An edit with a raised revision is undone](raised-revision-is-undone.md)
- [`secrets/installed` could be open to others](readable-record-holds-the-token.md)
- [A new host at a dead one's address could never be a keeper](rebuilt-host-never-keeper.md)
- [A new address for a host with an etcd member stopped that member](renumbered-hosts-stop-etcd.md)
- [`cluster replace` made a dead node a keeper](replace-picks-dead-sibling.md)
- [HTTP requests went on after their token had ended](request-outlives-its-token.md)
- [A node that was drained while down was left out of every night after its return](returned-node-stays-retired.md)
- [A returning host undid the commands that it had missed](returning-host-undoes-commands.md)
- [Cluster commands that ran as root left secrets which the node could not read](root-leaves-unreadable-secrets.md)
- [A repeated rotation locks out a node](rotate-again-locks-out-node.md)
- [A rotation left the kept authority's key useless](rotate-strands-authority-key.md)
- [A second upgrade undoes changes to the cluster](second-upgrade-undoes-changes.md)
- [A job outlasted its patience if a node did not know its leader](stale-node-cannot-reach-added-leader.md)
- [A node that could not store the cluster file failed its HTTP requests](stale-node-fails-http.md)
- [A keeper's start moved an etcd member to a host without etcd](start-moves-member-to-host-without-etcd.md)
- [`sync` hid a first edit that put two machines on one host](synced-first-edit-doubles-host.md)
- [An upload never used a node that was down when it began](upload-ignores-returned-node.md)

## Bytes were trusted without a check

- [A check of a sound file fails while an older version is dropped](check-fails-while-a-version-is-dropped.md)
- [Checks read the page cache, so a damaged disk passes](checks-read-the-page-cache.md)
- [Damage that is found during a job is neither shown nor repaired](damage-unseen-during-a-job.md)
- [Bytes that are damaged on their way from or to S3 become keys](damaged-s3-bytes-become-keys.md)
- [Files on a dead or unmounted disk count as copies for ever](dead-disk-counts-as-a-copy.md)
- [A stored file is trusted by its name](file-is-trusted-by-its-name.md)
- [A file that was missing at a node's start is not taken back](file-put-back-is-not-used.md)
- [A later night commits on files that it never read](later-night-commits-unread-damage.md)
- [A look-up's answer passed through the disk unchecked](lookup-spool-unchecked.md)
- [`ls` and the alerts hid the loss of a kept version](loss-of-a-kept-version-was-hidden.md)
- [A run that was put back did not restore its range](put-back-run-was-not-used.md)
- [A second `load` commits on damaged chunks that it never read](reload-commits-unread-damage.md)
- [A restarted node counted files whose names were not yet durable](restart-counts-unsynced-names.md)
- [A returning node's unchecked copy replaces a sound one](returning-copy-evicts-a-sound-one.md)
- [A run's digest loses a node's kept hashes](run-digest-loses-kept-hashes.md)
- [A bad range in an S3 cache commits although the ETag is checked](s3-bad-cached-range-commits.md)
- [S3 bytes that are damaged behind the end of TLS become keys](s3-damage-behind-tls-commits.md)
- [A damaged continuation token commits a table short](s3-damaged-token-commits-short.md)
- [A bit that a disk changed went into an export to S3](s3-export-spool-is-unchecked.md)
- [A cache's bad copy of an S3 object commits as keys](s3-lasting-damage-commits.md)
- [A cache's bad range commits if the object seems to have no checksum](s3-md5-like-uuid-is-unchecked.md)
- [An S3 object that does not match its MD5 commits](s3-wrong-md5-is-accepted.md)
- [A delta's second copy counted without being read from its disk](sent-delta-not-read-back.md)
- [A wrong run of the right size is served](wrong-run-of-same-size.md)

## A disk was full

- [On busy machines, waits for a mirror without room did not end](busy-machines-wait-for-room.md)
- [Whether disks had room was judged by each range's past refusals](disks-called-full-by-past-refusals.md)
- [A down node hides a full disk](down-node-hides-full-disk.md)
- [A drain succeeded although the other disks were filled](drain-succeeds-on-full-disks.md)
- [A full disk stops `cluster up`](full-disk-stops-cluster-up.md)
- [Full disks stop etcd, and with it `rm` and reads](full-disks-stop-etcd.md)
- [A full disk kept a node from starting](full-disks-stop-restart.md)
- [An origin with a full disk failed a job on shared input](full-origin-fails-merge.md)
- [An owner whose disk had just filled failed a first night](full-owner-fails-first-night.md)
- [A killed client's upload held up `rm` and a drain](killed-upload-holds-room.md)
- [A last copy on a full or read-only disk was never copied off it](last-copy-stayed-on-a-full-disk.md)
- [One lucky copy restarted a wait for room](lucky-copy-restarts-wait-for-room.md)
- [A mirror that does not fit never ends](mirror-without-room-never-ends.md)
- [Files that 0.4.0 set aside are never taken back](nameless-files-are-never-taken-back.md)
- [One full disk failed a merge into a spread table](one-full-disk-fails-merge.md)
- [One late refusal by one disk ended the waits for a mirror](one-late-refusal-fails-merge.md)
- [A refused takedown filled the keepers' disks](refused-takedown-fills-disks.md)
- [Root's logs stopped an election](root-logs-stop-election.md)
- [On a disk that root has overfilled, a restarted etcd member cannot write](root-logs-stop-restarted-etcd.md)
- [Root's logs made the keepers' reserve useless](root-logs-void-reserve.md)
- [On full disks, one takedown leaves no leader](takedown-on-full-disks-stops-the-cluster.md)
- [One truncated file stops its node from freeing space](truncated-file-pins-the-disk.md)

## A hang, a pause or a cut met the wrong wait

- [A cancelled job's download holds up the next job](cancelled-s3-read-holds-next-job.md)
- [A cut of the client fails an upload after 30 s](client-cut-fails-upload.md)
- [A cut of 27 s failed `load --local`](cut-fails-local-load.md)
- [A dead disk failed a `--local` job without waiting](dead-disk-fails-local-job-at-once.md)
- [A dead disk fails `load --local` at once](dead-disk-fails-local-load.md)
- [A dead leader with the only source cost a job all of its patience](dead-leader-costs-small-merge-all-patience.md)
- [One dead node cost a small job all of `--patience`](dead-node-costs-all-patience.md)
- [A lost node failed a merge with a long removal list](dead-node-fails-merge-with-removals.md)
- [One long-dead machine slowed every election](dead-node-slows-every-election.md)
- [Long lists hang on a node whose disk hangs](hung-disk-hangs-long-lists.md)
- [Look-ups hang on a node whose disk hangs](hung-disk-hangs-lookups.md)
- [One hung disk of three held a job](hung-disk-of-three-holds-job.md)
- [Work on a node whose disk or mount hung had no time limit](hung-disk-stalls-work.md)
- [After the disk of etcd's leader hung, no new leader kept office for up to 21 s](hung-etcd-disk-delays-hand-over.md)
- [An export that hangs holds up all others](hung-export-holds-up-s3-export.md)
- [A hung output folder failed exports to S3](hung-folder-fails-s3-export.md)
- [A hung read waits on while others keep its link busy](hung-read-waits-on-busy-link.md)
- [Sorts that hang on one mount fail all other jobs](hung-sorts-fail-other-jobs.md)
- [Over slow links, a large takedown deposed the leader](large-takedown-deposes-leader.md)
- [If DNS was late at boot, nodes exited with 2 and stayed down](late-dns-stops-nodes.md)
- [A leader that was only late cleared a version away under its reader](late-leader-clears-opened-version.md)
- [Losing the leader soon after a cut had healed stopped three machines](leader-lost-after-healed-cut.md)
- [Losing the leader soon after a follower was cut off wholly stopped three machines](leader-lost-after-isolation.md)
- [Nodes went on asking a lost leader for the plan](leader-lost-as-plan-spreads.md)
- [A live node behind a restarted proxy was called crashed](live-node-called-crashed.md)
- [A read of a long key fails on a thin link](long-key-fails-on-thin-link.md)
- [Look-ups hang as a disk begins to hang](lookups-as-disk-begins-to-hang.md)
- [Many records slow an election](many-records-slow-election.md)
- [A mount that hangs between two reads is never noticed](mount-hangs-between-reads.md)
- [A new leader gave up a paused client's upload after 7 s](new-leader-drops-paused-upload.md)
- [A node stayed down long after a cut had healed](node-stays-down-after-healed-cut.md)
- [A node that could not dial out held a `--local` night beyond its patience](node-that-cannot-dial-out-holds-night.md)
- [A node with very many files stays down in silence](node-with-many-files-stays-down.md)
- [A node that cannot dial out holds up a job with removals](node-without-dialling-holds-removals.md)
- [A pause of two other nodes fails the drain of a healthy one](pause-of-others-fails-drain.md)
- [A paused holder of a `--remove` list stalled the job](paused-holder-stalls-removal-list.md)
- [A job failed while the holders of its `--remove` list were paused](paused-holders-fail-removals.md)
- [A paused upload lost the version that it built on](paused-upload-loses-its-base.md)
- [A machine that lost power cost a small job all of `--patience`](power-loss-costs-all-patience.md)
- [A cut that resets connections fails an upload](rejecting-cut-fails-upload.md)
- [Loading a dataset again waits for a crawling disk](reload-waits-for-crawling-disk.md)
- [A merge with removals beside another table's night stopped the cluster](removal-list-deadlocks-serving.md)
- [After resets, a job stood still on a sound network, and failed](resets-fail-small-job.md)
- [A rolling restart and a drain fail a paused upload](restarts-drop-paused-load.md)
- [A keeper that had returned from a cut took seconds to count again](returned-keeper-does-not-count-yet.md)
- [A reset late in a slow read fails it](short-cut-fails-slow-read.md)
- [A short pause of two nodes failed a `load` that was wholly stored](short-pause-fails-stored-load.md)
- [A short pause of two nodes fails an upload that is wholly stored](short-pause-fails-stored-upload.md)
- [A very slow HTTPS upload is closed](steady-slow-tls-upload-is-closed.md)
- [A slow but steady upload or download was closed after 60 s](steady-slow-transfer-is-closed.md)
- [A node that could not be dialled cost a job 49 s](undiallable-node-costs-a-job.md)
- [A `--local` job waited for ever for a node that could not be dialled](undiallable-node-outlasts-patience.md)
- [A hung input root fails jobs that do not use it](unused-hung-root-fails-jobs.md)

## Memory or turns had no limit

- [Waits for a job whose clients had gone made a node refuse reads](abandoned-waits-refuse-lookups.md)
- [`collapse` on long lines was in no budget](collapse-takes-memory.md)
- [Each read held two copies of a takedown](each-read-copies-the-takedown.md)
- [An export held a takedown once for each part](exports-copy-takedown-per-part.md)
- [A reader's filter ran for good, or took ten times `--memory`](filter-never-ends.md)
- [A full leader with long keys passes `--memory`](full-leader-passes-memory.md)
- [Requests with no token took any amount of memory](heads-take-any-memory.md)
- [The list of jobs could outgrow its message](job-list-outgrows-its-message.md)
- [Lists of jobs over HTTP were in no budget](job-lists-take-memory.md)
- [Lifted takedowns filled the leader's memory](lifted-takedowns-fill-leader.md)
- [A look-up's turn was held while waiting or scanning](lookup-turn-held-while-waiting.md)
- [Readers that lose their link hold up look-ups](lost-readers-hold-reply-room.md)
- [Readers that lose their link hold up another reader of long keys](lost-readers-hold-up-cat.md)
- [A mixed load takes nodes past `--memory`](mixed-load-passes-memory.md)
- [300 readers take a node of 64 MiB to over 200](readers-pass-memory.md)
- [Reads starved behind the leader's scans](reads-starved-behind-the-leaders-scans.md)
- [A rebuild held its range's bounds once for each origin](rebuild-copies-bounds-per-origin.md)
- [Requests took a node past its memory before they had a turn](requests-take-memory-before-their-turn.md)
- [A CDX scan outlived its client](scan-outlives-its-client.md)
- [Readers behind one slow link slow the whole cluster](slow-readers-block-lookups.md)
- [Slow small downloads refuse look-ups](slow-small-downloads-refuse-lookups.md)
- [A small table or part waited for slow downloads](small-part-waits-for-transfers.md)
- [`sort` holds a zstd window for each input](sort-holds-many-zstd-windows.md)
- [`sort` of very long keys needs a little more scratch than its input](sort-long-keys-pass-scratch.md)
- [`sort` of many files passes its memory](sort-many-files-pass-memory.md)
- [`sort -m` on many zstd files needs more scratch than their text](sort-merge-scratch-doubles.md)
- [`sort` needs twice the scratch that it states](sort-scratch-exceeds-input.md)
- [Reads of several tables with long takedowns do not end](takedown-lists-thrash-leader.md)
- [A long takedown kept the leader from answering](takedown-starves-the-leader.md)
- [Jobs that waited for a node all run at once](waiting-jobs-all-run.md)

## A request acted twice, or out of order with another

- [A deposed leader went on serving old versions and taken-down keys](deposed-leader-serves-stale-reads.md)
- [A job that is refused after its upload frees its request id](failed-upload-job-frees-its-request-id.md)
- [An identical retry was refused](identical-retry-refused.md)
- [`If-Match` overwrote a table that had another ETag](if-match-passes-to-another-table.md)
- [A lift during an upload applies to half the input](lift-during-upload-commits-half.md)
- [After a `lift`, every night lacked the keys](lifted-keys-never-return.md)
- [A committed job was later called cancelled](old-commit-called-cancelled.md)
- [An old request id became free again](old-request-id-is-free-again.md)
- [A request id that release 0.4.0 had stored took other input](old-request-id-takes-other-input.md)
- [After a restore, an open read lent its takedown to new ones](open-read-lends-lost-takedown.md)
- [An open upload kept all lifted takedowns of its table](open-upload-keeps-lifted-takedowns.md)
- [A queued `merge` committed across a `rollback` or `rm`](queued-merge-survives-rollback.md)
- [A refused upload hid a later commit from the metrics](refused-upload-hides-later-commit.md)
- [Replacing a takedown lets a slow reader print its keys](replaced-takedown-leaks-keys.md)
- [A retry with the same lines is refused if they come another way](retry-from-standard-input-is-refused.md)
- [One `rm` or `rollback` acted twice](rm-or-rollback-acts-twice.md)
- [A default `rollback` brought back a version that had been undone](rollback-picks-undone-version.md)
- [A job reused files that lacked the keys of a later takedown](takedown-behind-upload-lifts-half.md)
- [A job that waited through a restore committed without its removals](waiting-submit-loses-its-removals.md)

## A count or a report was wrong

- [A clock that was set back hid a failed job, and held a mirror up](clock-set-back.md)
- [A step of the clock named every node as crashed, and so did starting late](clock-step-names-every-node-crashed.md)
- [The alert for a failed job stayed at 0](failed-job-missing-from-metrics.md)
- [A failed job's report did not fit `openapi.yaml`](failed-report-breaks-openapi.md)
- [A recent job's report could lose a few KB when the leader went](fresh-report-shrinks-after-leader-change.md)
- [`per_node.input_bytes` counts packed sizes](input-bytes-count-packed-sizes.md)
- [A node that joined a job late, and crashed, is not named](late-node-crash-not-named.md)
- [A `lift` in mid-job spoilt the report](lift-spoils-report.md)
- [Lists of chunks could pass the byte bound](lists-of-chunks-can-pass-the-bound.md)
- [With no fault, a merge failed every time: "the bound cannot pay"](merge-cannot-pay-with-no-fault.md)
- [`per_node` had no input after a late change of leader](per-node-input-zero-after-leader-change.md)
- [`job status` does not say why a fourth job waits](queued-job-names-no-cause.md)
- [`repeated_bytes` missed ranges after all nodes restarted](repeated-bytes-miss-restarts.md)
- [A report counted bytes that were stuck behind a cut](report-counts-bytes-stuck-at-cut.md)
- [`total_bytes` less `etcd_bytes` was more than crossed between the nodes](report-counts-etcd-bytes.md)
- [After resets, a report counted bytes that never left their machine](report-counts-unsent-bytes.md)
- [A leader that died after the verdict left a report without counts](report-lacks-the-last-count.md)
- [A report missed a repair that was under way](report-misses-a-repair.md)
- [A report missed the last bytes of a lost race](report-misses-a-lost-race.md)
- [A report misses the answers to checks of copies](report-misses-the-answers-to-checks.md)
- [A finished report shrank when the leader restarted](report-shrinks-after-leader-change.md)
- [A restart from before a job was reported as a crash in it](restart-before-job-called-crash.md)
- [A short step of the clock hid a failed job](short-clock-step-hides-failed-job.md)
- [`unmatched` was wrong after a takedown, and marked exact](unmatched-after-takedown.md)
- [`unmatched` was too high around merges under a takedown](unmatched-in-merges-under-takedowns.md)
- [A night that was open during an upgrade had a wrong report](upgrade-spoils-open-nights-report.md)

## An export's nodes disagreed on its place or its state

- [An export cannot resume on a node with another account number](export-cannot-resume-under-other-uid.md)
- [An export ignored its folder's default ACL](export-ignores-folders-default-acl.md)
- [After a crash of the S3 server an export can never be finished](export-is-stuck-after-server-crash.md)
- [A half-published S3 export cannot be finished under another leader](export-is-stuck-under-another-leader.md)
- [An export lands on an old mount](export-lands-on-old-mount.md)
- [An export lands on the disk of a node that lacks the mount](export-lands-on-one-nodes-disk.md)
- [`export --parts` gives unequal and empty files under a takedown](export-parts-are-uneven-under-a-takedown.md)
- [Two exports mix if the server ignores `If-None-Match`](exports-mix-if-condition-is-ignored.md)
- [With the real folder full, an export lands on an old mount](full-folder-sends-export-to-old-mount.md)
- [A paused publisher spoils a later export](paused-publisher-spoils-a-later-export.md)
- [An export to S3 lands in another store](s3-export-lands-in-other-store.md)
- [The draft of a shared export was open to all](shared-export-draft-is-open-to-all.md)
- [Nodes exported ZipNum with short blocks](shared-zipnum-has-short-blocks.md)
- [Two nodes without the mount fail every export](two-unmounted-nodes-fail-export.md)

## CDX lines or clients were misunderstood

- [A CDXJ line that is not clean Unicode had no fields](cdxj-line-loses-its-fields.md)
- [`collapse` gave equal lines once although they lacked its field](collapse-drops-copies-without-field.md)
- [A filter on the whole line gave nothing if it had a colon](colon-in-line-filter-is-ignored.md)
- [`dns:` records of Java indexers, and some hosts, were not found](dns-and-unicode-hosts-not-found.md)
- [URLs that are not ASCII reached cdx_toolkit garbled](json-garbles-urls.md)
- [A revisit a few lines after its original stayed unresolved](near-revisit-is-not-resolved.md)
- [One odd line fails a whole filtered CDX query](one-odd-line-fails-filter.md)
- [cdx_toolkit ended early, with no error](paging-ends-silently.md)
- [pywb was given another capture than it asked for](pywb-gets-another-capture.md)
- [pywb found no captures of an IPv6 address](pywb-misses-ipv6-host.md)
- [A repeated type spoils a CDX line's URL](repeated-type-spoils-url.md)
- [A resume key skipped a capture](resume-key-skips-a-capture.md)
- [Filters ran before `resolveRevisits`](revisits-resolved-after-filter.md)
- [A space in a WARC's name moved a CDX line's fields](space-in-warc-name-shifts-columns.md)
- [A CDX type with two parameters spoils the URL](type-with-two-parameters-spoils-url.md)
- [An unknown field, or 14 columns, silently gave too few lines](unknown-field-gives-few-lines.md)
- [A URL that ends in a word like `1/2,` is cut](url-with-slashed-word-is-cut.md)

## etcd, S3 or HTTP did what the code did not expect

- [A broken S3 answer with status 200 is not retried](broken-s3-answer-is-not-retried.md)
- [A busy etcd member deposed the leader](busy-etcd-deposes-leader.md)
- [An etcd member with a zeroed log or a short database never rejoins](damaged-etcd-never-rejoins.md)
- [HTTP/1.0 was refused from 32 KiB on](http-1-0-refused-early.md)
- [An old etcd member stops the cluster for a minute](old-etcd-member-stops-the-cluster-for-a-minute.md)
- [A member was removed for an etcd that was too old to join](older-etcd-removes-member.md)
- [Renewing the credentials file in place failed a job](renewed-credentials-fail-job.md)
- [A server that streams whole objects in chunks is refused](s3-chunked-whole-answer-refused.md)
- [An ETag that is no MD5 fails a job](s3-etag-that-is-no-md5-fails-job.md)
- [One flipped bit from S3 fails a job](s3-one-flipped-bit-fails-job.md)
- [An object that the server unpacks commits short](unpacked-object-commits-short.md)
- [A write that is sent during a pause of etcd does not act](write-during-etcd-pause-does-not-act.md)

## Files or options were not as expected

- [With standard input closed, `sort -o` emptied its file](closed-input-empties-output.md)
- [Avro files and `ar` archives commit as keys](containers-commit-as-keys.md)
- [A removal list with CR line ends passes if a key has a control byte](cr-list-with-control-byte-accepted.md)
- [A removal list with CR line ends is accepted, and removes nothing](cr-removal-list-removes-nothing.md)
- [An empty guard was left out](empty-guard-is-dropped.md)
- [Wrong usage left the last report in place](empty-option-keeps-old-report.md)
- [An empty value took the next option](empty-value-takes-next-option.md)
- [`rollback` and `DELETE` ignored their body](fields-in-body-are-ignored.md)
- [gzip that is cut after a member that ends a line commits short](gzip-cut-after-whole-line.md)
- [gzip that is cut between members commits half a key](gzip-cut-between-members.md)
- [A restart of the leader let a CRLF removal list pass](leader-restart-accepts-crlf-list.md)
- [A node emptied the folder behind a linked `scratch`](linked-scratch-is-emptied.md)
- [A list of paths with CR line ends is refused above 1 MiB](long-cr-list-is-refused.md)
- [A failed download with long headers committed as keys](long-http-headers-commit-as-keys.md)
- [No leader on a disk without hard links](no-hard-links-no-leader.md)
- [Numbers with a leading zero were octal](padded-numbers-are-octal.md)
- [A report that was reformatted stopped the next night](reformatted-report-is-refused.md)
- [`--report` emptied a file that was no report](report-empties-input.md)
- [`--report /dev/stdout` erased the log behind it](report-erases-log.md)
- [`sort -o` opened a file with an ACL to its group](replaced-file-opens-to-its-group.md)
- [A second removal list hides one with CR line ends](short-cr-list-beside-another-accepted.md)
- [`sort -o /dev/fd/N` appended](sort-appends-to-open-file.md)
- [`sort -o` by a container's `nobody` takes the group's rights](sort-as-nobody-drops-group.md)
- [`sort -h` printed the help as its output](sort-h-prints-help.md)
- [`sort -o` in a container gave a file to `nogroup`](sort-in-container-with-foreign-group.md)
- [`sort -m` spoils an input that it prints to](sort-merge-prints-over-input.md)
- [`sort -o` fails in a user namespace on a file with an ACL](sort-refuses-acl-in-container.md)
- [`{ read header; sort; } < FILE` was refused](sort-refuses-input-after-header.md)
- [`sort -o` refuses some writable files](sort-refuses-writable-output.md)
- [`sort -o` undid a `chmod`](sort-undoes-chmod.md)
- [A sound removal list with a CR inside a key is refused](sound-removal-list-refused.md)
- [`--report` kept last night's verdict](stale-report-after-failed-submit.md)
- [`?` leaves out names that are not ASCII](wildcards-match-bytes.md)
- [The working folder's name is read as a pattern](working-folder-is-read-as-a-pattern.md)

## Others

- [Both copies of a range stayed in one rack](copies-stayed-in-one-rack.md)
- [`drain` and `replace` advised each other for a dead etcd member](drain-and-replace-advise-each-other.md)
- [A drain failed over an etcd member that had been given up](drain-blames-given-up-member.md)
- [A drain counted a node's files, in place of asking whether all data was safe](drain-counted-files.md)
- [A lost cache fails a night that has an older new file](lost-cache-and-late-folder-fails-job.md)
- [A lost cache fails a night](lost-cache-fails-a-night.md)
- [Old releases destroy newer tables](old-releases-destroy-newer-tables.md)
- [Cluster commands exited 0 when every node refused them](refused-commands-exit-0.md)
- [A repeated `drain` or `replace` exited 0 with its work undone](repeated-drain-exits-0.md)
- [An accepted upload could have one copy, and was never repaired](uploads-were-never-repaired.md)
