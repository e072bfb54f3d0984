# Bugs

One entry each, fixed or open, since 0.6.0, by cause (model-labelled). [What the fixes cost](../what-the-fixes-cost.md) has their times.

## Machines saw different input, or it changed while it was listed or read

- [A new file fails a `--local` job on common files](arrival-fails-local-job-on-common-files.md)
- [A new file fails a `--local` job whose folders are links to one](arrival-fails-local-job-on-linked-folders.md)
- [On whole-second times, a file that arrives just after a listing fails the job](arrival-in-listings-second-fails-job.md)
- [Folders that arrive among busy ones fail a running job](arrivals-among-busy-folders-fail-job.md)
- [Arrivals fail a job whose folder is named through a link](arrivals-behind-link-fail-job.md)
- [Arrivals failed a job where machines have copies and several nodes](arrivals-fail-job-on-own-copies.md)
- [A folder that is renamed into place fails a running job](arriving-folder-fails-a-job.md)
- [A folder that is renamed into place and then marked fails a running job](arriving-folder-with-marker-fails-job.md)
- [A power cut and a new file failed a job](blackout-and-new-file-fail-job.md)
- [One node's broken mount fails every shared job](broken-mount-fails-shared-job.md)
- [Cached attributes failed a job on still files](cached-size-fails-still-job.md)
- [One damaged S3 listing commits a table without an object](damaged-s3-listing-commits-short.md)
- [A drained machine could not object to a stale list](drained-fresh-machine-is-not-asked.md)
- [A change of leader retired a running node](election-retires-running-node.md)
- [A cache that expires between the votes confirms its stale listing](expiring-cache-confirms-stale-listing.md)
- [A file that is moved between two nodes' folders is lost](file-moved-between-nodes-is-lost.md)
- [A file that is moved during a listing is lost](file-moved-during-listing-is-lost.md)
- [A file that is moved during a node's second look is lost](file-moved-in-second-look-is-lost.md)
- [A sorted file that is moved to a down node is read again](file-moved-to-down-node-is-doubled.md)
- [Folders before a literal step were neither timed nor watched](folder-dodges-unwatched-walks.md)
- [A stale view with deleted files wins while folders arrive](fuller-stale-view-fails-busy-job.md)
- [A file that grows while a `--local` job waits fails it](growing-file-fails-waiting-local-job.md)
- [A line added to a common file doubled the table](grown-common-file-doubles-table.md)
- [A late node reads common files again if they have changed](late-node-doubles-changed-file.md)
- [A late node reads common files again if their reader has lost its mount](late-node-doubles-files-of-unmounted-node.md)
- [A late node reads common files again if all have been replaced](late-node-doubles-replaced-files.md)
- [After a change of leader, a file that two nodes share is read twice](leader-change-doubles-common-file.md)
- [A change of leader fails a `--local` job on common files](leader-change-fails-local-job-on-common-files.md)
- [A file under a bare mount point failed every shared job](leftovers-fail-shared-job.md)
- [`--local` doubles a folder that one node has on disk and another through FUSE](local-doubles-beside-file-server.md)
- [`--local` on a shared FUSE mount reads each file on every node](local-doubles-on-fuse-mount.md)
- [A file that two nodes share among many of their own is read twice](local-doubles-one-shared-file.md)
- [`--local` on pooled disks reads only one node's file](local-pooled-disks-lose-a-file.md)
- [`--local` refuses different files on separate FUSE stores](local-refuses-alike-fuse-files.md)
- [`--local` on S3 reads only one node's objects if they look alike](local-s3-objects-of-one-size-are-lost.md)
- [Overlapping `--local` patterns on S3 double an object](local-s3-overlap-is-doubled.md)
- [A mapped write on the file server committed a blend](mapped-write-on-server-commits-blend.md)
- [Writes through a mapping commit as a blend](mapped-writes-commit-as-a-blend.md)
- [An old file that moved between nodes was committed twice](moved-old-file-is-doubled.md)
- [A growing file fails a `--local` job that waits for a node](new-file-fails-waiting-local-job.md)
- [An object that was moved past each listing was lost](object-dodges-every-listing.md)
- [One file under two paths, or on two nodes, is read twice](one-file-is-read-twice.md)
- [The only fresh machine is silent, and a job commits short](paused-fresh-machine-commits-short.md)
- [Two files with one inode number are taken for one](pooled-disks-lose-a-file.md)
- [A queued job read a node that had been retired](queued-job-reads-retired-node.md)
- [A folder that was renamed above the input root mixed two releases](renamed-folder-above-root-mixes-copies.md)
- [A renamed folder mixed two releases where machines have copies](renamed-folder-mixes-copies.md)
- [Another account's mapped write commits as a blend](resting-mapped-write-commits-blend.md)
- [A night lacked the keys of a node that was drained while down](retired-node-input-left-out.md)
- [A rewrite within one second commits as a blend](rewrite-within-a-second-commits-blend.md)
- [A file that is rewritten during an upload or a load commits as a blend](rewritten-file-commits-as-a-blend.md)
- [An S3 object that is moved during a listing is lost](s3-object-moved-during-listing-is-lost.md)
- [A short-lived folder without input failed a job](short-lived-folder-fails-job.md)
- [A brief mapped write commits as a blend](short-mapping-commits-blend.md)
- [A crawling machine earned more time by its own slow answer](slow-answer-earns-witness-more-time.md)
- [One crawling mount holds up the listing of busy input](slow-witness-holds-up-busy-job.md)
- [A stale mount on the leader fails a list of files that lies in S3](stale-leader-fails-list-in-s3.md)
- [A leader with an old cluster file left an added host out of `--local` nights](stale-leader-leaves-out-node.md)
- [A stale mount on the leader's machine fails every shared job](stale-leader-mount-fails-shared-job.md)
- [While files arrive, one stale mount fails a job or commits it short](stale-lister-of-busy-input.md)
- [Two stale machines committed a deleted file that was named literally](stale-majority-commits-deleted-file.md)
- [A stale majority confirms stale input](stale-majority-commits-short.md)
- [A stale S3 listing on the leader commits short](stale-s3-listing-on-leader-commits-short.md)
- [Folders that keep arriving fail jobs](steady-folders-fail-job.md)
- [Folders that arrive with a fresh `_SUCCESS` can fail a job](steady-marked-folders-fail-job.md)
- [A switched link mixed two nights](switched-link-commits-two-nights.md)
- [Two machines with the same stale view confirm each other](two-stale-machines-confirm-each-other.md)
- [Two stale witnesses overrule a sound listing](two-stale-witnesses-fail-shared-job.md)
- [A leader without the mount commits what lies under the mount point](unmounted-leader-commits-leftovers.md)
- [After an upgrade, later nights kept what an earlier release had misread](upgrade-keeps-misread-input.md)

## A disk or a catalogue went back in time, or was another's

- [One disk of an abandoned history undid a restored cluster](abandoned-history-undoes-restored-cluster.md)
- [`cluster recover --accept-loss` loses a write that only the lost machine had](accepted-loss-undoes-takedown.md)
- [Another catalogue overwrites the real one](another-catalogue-overwrites-the-real-one.md)
- [A delta that is put back over its rewritten file counts as a copy](backup-over-flattened-file.md)
- [A power cut brought cleared files back](blackout-revives-cleared-backup.md)
- [A power cut took a place whose name was never synced](blackout-takes-whole-backup-place.md)
- [A power cut undid a sort in place](blackout-undoes-sort-in-place.md)
- [Three machines that lose one in a blackout, or four that lose two, wait for an operator](blackout-waits-for-operator.md)
- [A change of keepers named the read leases only once](change-of-keepers-forgets-leases.md)
- [A clock that is set back while its node is down delays checks](clock-set-back-delays-checks.md)
- [One folder of a cluster that was made from a backup replaced the original's catalogue](clone-folder-overwrites-catalogue.md)
- [A copied folder counted before it was synced](copied-folder-counts-unsynced.md)
- [A folder that was copied over another kept that one's tokens, or turned back into it](copied-folder-keeps-old-record.md)
- [A copy of a job's folder makes a node delete the real files](copy-of-a-folder-deletes-the-files.md)
- [Keepers that were given up while cut off, and an older snapshot, undid a commit](cut-off-keepers-and-older-machine-snapshot.md)
- [One flipped bit in a host's record damaged every host's key](damaged-record-spreads.md)
- [An early `cluster recover` dropped commits without `--accept-loss`](early-recover-needs-no-consent.md)
- [etcd stays down after a restore](etcd-stays-down-after-a-restore.md)
- [A node left its secrets on another cluster's data folder](foreign-folder-gets-secrets.md)
- [After a rollback of all machines with their memory, one machine's later state undid writes](fork-within-a-term.md)
- [Disks that were given up, and one machine's snapshot, undo a commit](given-up-disks-and-machine-snapshot.md)
- [Disks that were given up, and one snapshot, undo a commit](given-up-disks-outvote-a-commit.md)
- [A leader that had been given up listed a removed table](given-up-leader-lists-removed-table.md)
- [One machine's later snapshot undoes a rollback of all](later-machine-snapshot-undoes-rollback.md)
- [One machine's later snapshot, with a gap in it, undid a rollback of all](later-snapshot-with-gap-undoes-rollback.md)
- [A backup from many elections after a rollback undid confirmed writes](many-elections-hide-abandoned-history.md)
- [A new catalogue takes the old founding](new-catalogue-takes-the-old-founding.md)
- [Old foreign folder is taken over](old-foreign-folder-is-taken-over.md)
- [Rebuilt first hosts shut out the keepers that had the catalogue](rebuilt-first-hosts-found-new-catalogue.md)
- [Hosts that are all rebuilt from the first folder serve an empty catalogue](rebuilt-first-hosts-serve-empty-catalogue.md)
- [`cluster recover` cannot rescue a minority of the keepers](recover-cannot-rescue-a-minority.md)
- [`recover` lost a commit beside a restored keeper](recover-hides-a-restored-keeper.md)
- [Restarted keepers vouched for one that lagged](restarted-keepers-vouch-for-lagging-one.md)
- [A backup from before all keepers were replaced never served](restore-after-all-keepers-replaced.md)
- [After a restore, commands did not name the host that etcd waited for](restore-names-no-missing-member.md)
- [After a restore, new files get the names of old ones](restore-reuses-file-names.md)
- [A restored host stayed down if its file named no running node](restored-host-knows-only-retired-nodes.md)
- [Restored keepers do not wait for the one that kept its disk](restored-keepers-outvote-the-survivor.md)
- [Restored keepers undo the commits of one that was added after the backup](restored-keepers-skip-newer-keeper.md)
- [Replaced keepers that resumed went on vouching for their old records](resumed-keepers-vouch-for-old-table.md)
- [A rolling restart made a node serve an old view](rolling-restart-revives-old-view.md)
- [One wrong bit in one etcd member deletes a table](rot-in-etcd-deletes-a-table.md)
- [A snapshot with its memory undid a write, on three machines](snapshot-with-memory-undoes-a-write.md)
- [The snapshot of a sole keeper undoes a rollback of all](sole-keepers-snapshot-undoes-rollback.md)
- [An etcd member with lost entries now and then took over a minute to rejoin](stuck-member-rejoins-late.md)
- [After a restore, a new takedown passed for one that was lost](takedown-numbers-return-after-restore.md)
- [Two restores of one backup drew the same epoch](two-restores-draw-one-epoch.md)

## Hosts disagreed on the cluster file or the secrets

- [One machine's later snapshot brought a revoked token back](abandoned-secrets-undo-revocation.md)
- [A drain hung behind a keeper that was down](add-makes-dead-node-keeper.md)
- [`cluster add` took a dead host for one that had yet to start](add-takes-newest-host-for-unstarted.md)
- [Hosts that were added without a quorum undid a revocation](added-hosts-outvote-revocation.md)
- [A change that began in a network cut brought back a revoked token](change-across-healed-cut-revives-token.md)
- [Two changes of the cluster looked done a moment too early](change-looks-done-too-early.md)
- [`cluster down` on a copy of a local cluster's folder stopped nothing](changes-miss-running-copy.md)
- [Any cluster command rewrote relative paths](commands-rewrite-relative-paths.md)
- [Connections outlived their token, and a replayed hello was charged to a job](connections-outlive-secrets.md)
- [An edit that was copied to every host was ignored, and then undone](copied-edit-is-undone.md)
- [`cluster up` on a copy expelled the running cluster's etcd members](copy-of-local-cluster-expels-etcd.md)
- [A token that the old token made outlasted the rotation](created-tokens-outlast-rotate.md)
- [`cluster down` on a copy stopped the original](down-on-hot-copy-stops-original.md)
- [`cluster drain` sent an edit that nobody had synced](drain-sends-unsent-edit.md)
- [A node stayed down after an `add` on its host gave way](dropped-add-keeps-node-down.md)
- [A change before `cluster sync` ended the tokens that were in doubt](early-change-ends-doubted-tokens.md)
- [A client's unedited copy undid an edit that was made before the first start](early-copy-undoes-first-edit.md)
- [An edit put both copies on one host](edit-puts-both-copies-on-one-host.md)
- [The certificate did not name a host whose address was edited](edited-address-lacks-certificate.md)
- [An edit of the roots applied before any restart](edited-roots-apply-before-restart.md)
- [After `rotate --finish`, etcd still accepted the old certificate](etcd-keeps-old-certificate.md)
- [A `cluster replace` that failed took effect](failed-replace-takes-effect.md)
- [`rotate --finish` could report success and end nothing](finish-beside-new-token-ends-nothing.md)
- [A first edit could put two machines on one host by its name](first-edit-by-name-doubles-host.md)
- [`cluster sync` erased the first edit of a copy without a word](first-edit-erased-by-sync.md)
- [A frozen machine serves a rotated token on its node port](frozen-vm-serves-rotated-token.md)
- [A given-up host outranked the cluster long after `recover`](given-up-host-outranks-lone-survivor.md)
- [A host that was given up came back and undid `cluster recover`](given-up-host-undoes-recover.md)
- [Given-up hosts formed a second cluster after a rotation](given-up-hosts-serve-after-rotation.md)
- [A cluster that had grown stopped with the loss of one rack](grown-cluster-stops-with-one-rack.md)
- [The highest revision of the cluster file won, whatever it was made from](highest-revision-undoes-changes.md)
- [A host that returned during `recover` undid it](host-back-during-recover-undoes-it.md)
- [A token that was created over HTTP changed `secrets` in everyone's cluster file](http-token-moves-everyones-secrets.md)
- [An interrupted move of keepers left revocations needing the former ones](interrupted-move-needs-former-keepers.md)
- [An interrupted `rotate` kept the old tokens, or cut the nodes off from etcd](interrupted-rotation.md)
- [A node that was out of descriptors kept a revoked token](lack-of-descriptors-keeps-revoked-token.md)
- [Tokens in doubt came back unasked](last-revocation-revives-doubted-tokens.md)
- [`load --local` took its nodes from the client's stale file](load-takes-nodes-from-stale-file.md)
- [In a one-machine cluster, a stale edit undid a change](local-stale-edit-undoes-change.md)
- [`sync` accepted too low a `memory_bytes` on a local cluster](local-sync-lowers-memory.md)
- [A lowered `memory_bytes` was too little for what the cluster had stored](lowered-memory-is-passed.md)
- [After a move, the cluster waited for a keeper that no command could name](move-waits-for-unnamed-keeper.md)
- [A cluster whose addresses were edited has no leader, and names no cause](moved-cluster-names-no-cause.md)
- [A cluster that was moved with its disks could not change its keepers](moved-disks-freeze-keepers.md)
- [Moving the data folders needed every keeper](moved-folders-need-every-keeper.md)
- [Nodes went on calling a moved node at its old address](moved-node-still-called-at-old-address.md)
- [An edit of `secrets` broke the next rotation](moved-secrets-stop-rotation.md)
- [Moving the data folders to new disks ended all created tokens](new-disks-end-created-tokens.md)
- [Two `cluster add`s from a stale copy undid a change](offline-adds-undo-change.md)
- [An old folder on a running host stopped the cluster](old-folder-on-running-host-stops-cluster.md)
- [The old token could fetch the new secrets during a rotation](old-token-fetches-new-secrets.md)
- [One late host kept the other added keepers from counting](one-late-host-keeps-limits-of-three.md)
- [One moved host of three stopped a restarted cluster](one-moved-host-stops-restarted-cluster.md)
- [A power cut emptied a cluster's folder that had just been copied](power-cut-empties-copied-folder.md)
- [An edit of the racks made a dead node a keeper](rack-edit-makes-dead-node-keeper.md)
- [A raised cluster file spread from one host](raised-file-spreads-from-one-host.md)
- [An edit with a raised revision is undone](raised-revision-is-undone.md)
- [`secrets/installed` could be open to others](readable-record-holds-the-token.md)
- [A new host at a dead one's address could never be a keeper](rebuilt-host-never-keeper.md)
- [A rebuilt host undid a revocation](rebuilt-host-undoes-revocation.md)
- [A new address for a host with an etcd member stopped that member](renumbered-hosts-stop-etcd.md)
- [`cluster replace` made a dead node a keeper](replace-picks-dead-sibling.md)
- [HTTP requests went on after their token had ended](request-outlives-its-token.md)
- [A restore in place revived a revoked token](restore-in-place-revives-revoked-token.md)
- [A node that was drained while down was left out of every night after its return](returned-node-stays-retired.md)
- [A returning host undid the commands that it had missed](returning-host-undoes-commands.md)
- [Cluster commands that ran as root left secrets which the node could not read](root-leaves-unreadable-secrets.md)
- [A repeated rotation locks out a node](rotate-again-locks-out-node.md)
- [A rotation left the kept authority's key useless](rotate-strands-authority-key.md)
- [`cluster rotate --finish` made sound nodes count as lost](rotation-fails-backups.md)
- [A rotation sent the new secrets to a host that a stolen token had added](rotation-trusts-unnamed-host.md)
- [A damaged record of the secrets stopped a local cluster](rotten-record-stops-local-cluster.md)
- [A second upgrade undoes changes to the cluster](second-upgrade-undoes-changes.md)
- [A job outlasted its patience if a node did not know its leader](stale-node-cannot-reach-added-leader.md)
- [A node that could not store the cluster file failed its HTTP requests](stale-node-fails-http.md)
- [A keeper's start moved an etcd member to a host without etcd](start-moves-member-to-host-without-etcd.md)
- [Anything that listened at a beacon port passed for a waiting etcd member](stranger-passes-for-waiting-member.md)
- [After a restore, `cluster sync` undid later changes of tokens](sync-after-restore-undoes-new-tokens.md)
- [`sync` hid a first edit that put two machines on one host](synced-first-edit-doubles-host.md)
- [Turning on TLS stopped a running cluster](tls-edit-stops-running-cluster.md)
- [A change of tokens beside a full host made `recover` fail](token-change-on-full-host-bars-recover.md)
- [Two added hosts that never started could not be taken out](two-unstarted-hosts-block-each-other.md)
- [An etcd member that was given back could not rejoin](undone-move-bars-etcd-members.md)
- [An upload never used a node that was down when it began](upload-ignores-returned-node.md)

## Bytes were trusted without a check

- [A backup was confirmed on top of rotten files](backup-rests-on-rot.md)
- [A check of a sound file fails while an older version is dropped](check-fails-while-a-version-is-dropped.md)
- [Checks read the page cache, so a damaged disk passes](checks-read-the-page-cache.md)
- [A merge of deltas cut a check short](compaction-cuts-check-short.md)
- [Damage that is found during a job is neither shown nor repaired](damage-unseen-during-a-job.md)
- [Bytes that are damaged on their way from or to S3 become keys](damaged-s3-bytes-become-keys.md)
- [Files on a dead or unmounted disk count as copies for ever](dead-disk-counts-as-a-copy.md)
- [A stored file is trusted by its name](file-is-trusted-by-its-name.md)
- [A file that was missing at a node's start is not taken back](file-put-back-is-not-used.md)
- [A later night commits on files that it never read](later-night-commits-unread-damage.md)
- [A look-up's answer passed through the disk unchecked](lookup-spool-unchecked.md)
- [`ls` and the alerts hid the loss of a kept version](loss-of-a-kept-version-was-hidden.md)
- [MinIO's encrypted objects of several parts went unchecked](minio-encrypted-parts-go-unchecked.md)
- [A move traded a sound copy for a rotten one](move-trades-sound-copy-for-rotten.md)
- [A first night committed on files that nobody had read back](own-segment-not-read-back.md)
- [A run that was put back did not restore its range](put-back-run-was-not-used.md)
- [A second `load` commits on damaged chunks that it never read](reload-commits-unread-damage.md)
- [A restarted node counted files whose names were not yet durable](restart-counts-unsynced-names.md)
- [A resumed `backup --verify` read nothing](resumed-verify-reads-nothing.md)
- [A returning node's unchecked copy replaces a sound one](returning-copy-evicts-a-sound-one.md)
- [A run's digest loses a node's kept hashes](run-digest-loses-kept-hashes.md)
- [A bad range in an S3 cache commits although the ETag is checked](s3-bad-cached-range-commits.md)
- [S3 bytes that are damaged behind the end of TLS become keys](s3-damage-behind-tls-commits.md)
- [A damaged continuation token commits a table short](s3-damaged-token-commits-short.md)
- [A bit that a disk changed went into an export to S3](s3-export-spool-is-unchecked.md)
- [A cache's bad copy of an S3 object commits as keys](s3-lasting-damage-commits.md)
- [Lasting damage to an S3 object with no hash commits](s3-lasting-damage-without-checksum.md)
- [A cache's bad range commits if the object seems to have no checksum](s3-md5-like-uuid-is-unchecked.md)
- [An S3 object that does not match its MD5 commits](s3-wrong-md5-is-accepted.md)
- [A delta's second copy counted without being read from its disk](sent-delta-not-read-back.md)
- [Slips that nothing would have caught](slips-that-nothing-checked.md)
- [One failed sync stopped a node, and setting a file aside was not synced](store-syncs-in-the-wrong-places.md)
- [An unchecked list of paths was not counted](unchecked-path-list-not-counted.md)
- [A repaired delta was laid on a damaged layer](verify-misses-layers-below-unreadable-delta.md)
- [`verify` passed with a rotten older version](verify-reads-one-version.md)
- [A wrong run of the right size is served](wrong-run-of-same-size.md)

## A disk was full

- [On busy machines, waits for a mirror without room did not end](busy-machines-wait-for-room.md)
- [Whether disks had room was judged by each range's past refusals](disks-called-full-by-past-refusals.md)
- [A down node hides a full disk](down-node-hides-full-disk.md)
- [A drain succeeded although the other disks were filled](drain-succeeds-on-full-disks.md)
- [A change of tokens that failed on a full disk stopped all commands](failed-token-change-stops-rm.md)
- [Failing jobs used up the reserve that `rm` needs](failing-jobs-use-up-the-reserve.md)
- [One full disk under eight nodes failed jobs](full-disk-of-many-nodes-fails-jobs.md)
- [One machine's full disk failed a restore](full-disk-of-many-nodes-fails-restore.md)
- [A full disk stops `cluster up`](full-disk-stops-cluster-up.md)
- [A full disk stopped the first `cluster up` after 0.6.0](full-disk-stops-first-up.md)
- [A node with a read-only cluster folder could not start on a full disk](full-disk-stops-read-only-host.md)
- [Full disks stop etcd, and with it `rm` and reads](full-disks-stop-etcd.md)
- [A full disk kept a node from starting](full-disks-stop-restart.md)
- [One full host failed every drain, and doubled each `add`](full-host-fails-drain-and-doubles-add.md)
- [An origin with a full disk failed a job on shared input](full-origin-fails-merge.md)
- [An owner whose disk had just filled failed a first night](full-owner-fails-first-night.md)
- [A survivor with a full disk bars `cluster recover` (open)](full-survivor-bars-recover.md)
- [A killed client's upload held up `rm` and a drain](killed-upload-holds-room.md)
- [A last copy on a full or read-only disk was never copied off it](last-copy-stayed-on-a-full-disk.md)
- [One lucky copy restarted a wait for room](lucky-copy-restarts-wait-for-room.md)
- [A mirror needs room for both forms of a table](mirror-needs-room-for-both-forms.md)
- [A mirror that does not fit never ends](mirror-without-room-never-ends.md)
- [Files that 0.4.0 set aside are never taken back](nameless-files-are-never-taken-back.md)
- [etcd could not restart on a disk without inodes](no-inodes-no-etcd-after-restart.md)
- [One full disk failed a merge into a spread table](one-full-disk-fails-merge.md)
- [One late refusal by one disk ended the waits for a mirror](one-late-refusal-fails-merge.md)
- [A refused takedown filled the keepers' disks](refused-takedown-fills-disks.md)
- [A rewrite that met a full disk was not tried again](rewrite-without-room-is-not-retried.md)
- [Root's logs stopped an election](root-logs-stop-election.md)
- [On a disk that root has overfilled, a restarted etcd member cannot write](root-logs-stop-restarted-etcd.md)
- [Root's logs made the keepers' reserve useless](root-logs-void-reserve.md)
- [On full disks, one takedown leaves no leader](takedown-on-full-disks-stops-the-cluster.md)
- [One truncated file stops its node from freeing space](truncated-file-pins-the-disk.md)

## A hang, a pause or a cut met the wrong wait

- [An append ignored its patience while there was no leader](append-ignores-patience-without-leader.md)
- [The manual's HAProxy dropped every node while there was no leader](balancer-drops-nodes-without-leader.md)
- [An upload that is paused during a blackout is taken for dead](blackout-drops-paused-upload.md)
- [A job waits if the bound cannot pay to do without a node](bound-cannot-pay.md)
- [A cancelled job's download holds up the next job](cancelled-s3-read-holds-next-job.md)
- [A cut of the client fails an upload after 30 s](client-cut-fails-upload.md)
- [A correction during a drain stopped posts](correction-during-drain-stops-posts.md)
- [One crawling route held up a backup](crawling-host-holds-up-backup.md)
- [One crawling route held up a restore](crawling-host-holds-up-restore.md)
- [A cut of 27 s failed `load --local`](cut-fails-local-load.md)
- [A dead disk failed a `--local` job without waiting](dead-disk-fails-local-job-at-once.md)
- [A dead disk fails `load --local` at once](dead-disk-fails-local-load.md)
- [A dead leader with the only source cost a job all of its patience](dead-leader-costs-small-merge-all-patience.md)
- [A dead link to the leader broke slow downloads and posts](dead-link-cuts-slow-download.md)
- [A dead link to the leader hung look-ups of a spread table](dead-link-fails-spread-lookups.md)
- [One dead node cost a small job all of `--patience`](dead-node-costs-all-patience.md)
- [A lost node failed a merge with a long removal list](dead-node-fails-merge-with-removals.md)
- [One long-dead machine slowed every election](dead-node-slows-every-election.md)
- [A delete at a node whose disk hung stopped its table](delete-at-hung-node-stops-table.md)
- [Delete behind slow append stops posts](delete-behind-slow-append-stops-posts.md)
- [A delete beside small posts stopped both](delete-beside-small-posts-stops-both.md)
- [A delete held posts behind other tables' jobs](delete-holds-posts-behind-other-tables.md)
- [A drain stopped posts until all was copied](drain-stops-posts-until-all-is-copied.md)
- [A disk that died under a load failed it at once](dying-disk-fails-local-load.md)
- [The first append waited for other tables' sorts](first-append-waits-for-other-sort.md)
- [A leader that could read its cluster folder, but not write it, stopped the cluster](frozen-cluster-folder.md)
- [A leader that was frozen with its clocks answered from old records](frozen-leader-answers-from-old-records.md)
- [A machine that was frozen with its clocks accepted a revoked token](frozen-vm-accepts-ended-token.md)
- [A machine that was frozen with its clocks served stale reads](frozen-vm-serves-stale-reads.md)
- [A short cut ended all reads until etcd returned](healed-cut-ends-leaderless-reads.md)
- [A leader whose cluster folder hung stopped the cluster](hung-cluster-folder.md)
- [Long lists hang on a node whose disk hangs](hung-disk-hangs-long-lists.md)
- [Look-ups hang on a node whose disk hangs](hung-disk-hangs-lookups.md)
- [One hung disk of three held a job](hung-disk-of-three-holds-job.md)
- [Work on a node whose disk or mount hung had no time limit](hung-disk-stalls-work.md)
- [After the disk of etcd's leader hung, no new leader kept office for up to 21 s](hung-etcd-disk-delays-hand-over.md)
- [An export that hangs holds up all others](hung-export-holds-up-s3-export.md)
- [A hung output folder failed exports to S3](hung-folder-fails-s3-export.md)
- [A hung read waits on while others keep its link busy](hung-read-waits-on-busy-link.md)
- [Sorts that hang on one mount fail all other jobs](hung-sorts-fail-other-jobs.md)
- [A keeper never caught up under steady appends](keeper-never-catches-up-under-appends.md)
- [A node that could open no file for a second failed a shared job](lack-of-descriptors-fails-job.md)
- [A large append ignored its patience](large-append-ignores-patience.md)
- [Large delete stops posts](large-delete-stops-posts.md)
- [A large post to a hung node stopped its table](large-post-to-hung-node-stops-table.md)
- [Over slow links, a large takedown deposed the leader](large-takedown-deposes-leader.md)
- [If DNS was late at boot, nodes exited with 2 and stayed down](late-dns-stops-nodes.md)
- [A leader that was only late cleared a version away under its reader](late-leader-clears-opened-version.md)
- [Losing the leader soon after a cut had healed stopped three machines](leader-lost-after-healed-cut.md)
- [Losing the leader soon after a follower was cut off wholly stopped three machines](leader-lost-after-isolation.md)
- [Nodes went on asking a lost leader for the plan](leader-lost-as-plan-spreads.md)
- [A leader that could open no connections kept office](leader-without-dialling-stops-cluster.md)
- [The leader's dead disk stopped all posts](leaders-dead-disk-stops-all-posts.md)
- [A live node behind a restarted proxy was called crashed](live-node-called-crashed.md)
- [A leader whose log was on its hung disk stopped all jobs](log-on-hung-disk.md)
- [A read of a long key fails on a thin link](long-key-fails-on-thin-link.md)
- [Look-ups hang as a disk begins to hang](lookups-as-disk-begins-to-hang.md)
- [A lost rack slowed its neighbour's look-ups](lost-rack-stops-neighbours-lookups.md)
- [Machines that are frozen together serve stale reads](machines-frozen-together-serve-stale-reads.md)
- [Many records slow an election](many-records-slow-election.md)
- [A mount that hangs between two reads is never noticed](mount-hangs-between-reads.md)
- [A new leader gave up a paused client's upload after 7 s](new-leader-drops-paused-upload.md)
- [A new leader kept a dead load's room from its retry](new-leader-keeps-dead-load.md)
- [A node stayed down long after a cut had healed](node-stays-down-after-healed-cut.md)
- [A node that could not dial out held a `--local` night beyond its patience](node-that-cannot-dial-out-holds-night.md)
- [A node with very many files stays down in silence](node-with-many-files-stays-down.md)
- [A node that cannot dial out holds up a job with removals](node-without-dialling-holds-removals.md)
- [Other tables' copies stopped posts](other-tables-copies-stop-posts.md)
- [Other tables' posts failed a waiting append](other-tables-posts-fail-waiting-append.md)
- [Other tables' repairs stopped posts](other-tables-repair-stops-posts.md)
- [A pause of two other nodes fails the drain of a healthy one](pause-of-others-fails-drain.md)
- [A paused node stopped a table's posts for a minute](paused-gateway-stops-posts-for-a-minute.md)
- [A paused holder of a `--remove` list stalled the job](paused-holder-stalls-removal-list.md)
- [A job failed while the holders of its `--remove` list were paused](paused-holders-fail-removals.md)
- [Paused readers held up another reader of long keys](paused-readers-hold-up-cat.md)
- [A paused upload lost the version that it built on](paused-upload-loses-its-base.md)
- [A machine that lost power cost a small job all of `--patience`](power-loss-costs-all-patience.md)
- [A client that had lost power held its table after its machine was back](power-loss-of-leader-and-client-holds-retry.md)
- [`recover` gave up before etcd had begun anew](recover-with-one-added-host-gives-up-early.md)
- [A cut that resets connections fails an upload](rejecting-cut-fails-upload.md)
- [Loading a dataset again waits for a crawling disk](reload-waits-for-crawling-disk.md)
- [A merge with removals beside another table's night stopped the cluster](removal-list-deadlocks-serving.md)
- [After resets, a job stood still on a sound network, and failed](resets-fail-small-job.md)
- [A rolling restart and a drain fail a paused upload](restarts-drop-paused-load.md)
- [A keeper that had returned from a cut took seconds to count again](returned-keeper-does-not-count-yet.md)
- [`token revoke` failed without etcd, although it had taken effect](revoke-needs-etcd.md)
- [Scattered appends stalled later commits](scattered-appends-stall-later-commits.md)
- [A reset late in a slow read fails it](short-cut-fails-slow-read.md)
- [A short stall of the disk refused a long look-up](short-disk-stall-refuses-lookup.md)
- [A short pause of two nodes failed a `load` that was wholly stored](short-pause-fails-stored-load.md)
- [A short pause of two nodes fails an upload that is wholly stored](short-pause-fails-stored-upload.md)
- [A post waits for its table's whole repair](site-post-waits-for-whole-repair.md)
- [A slow link to etcd's leader costs a sound leader its office](slow-etcd-link-deposes-leader.md)
- [A slow large append stopped the small ones](slow-large-append-stops-small-ones.md)
- [Links that slow down under copies cost etcd its quorum](slowed-links-cost-etcd-its-quorum.md)
- [A sort of two named pipes never ended](sort-of-two-pipes-never-ends.md)
- [A spread table was read at a crawl while there was no leader](spread-download-crawls-without-leader.md)
- [Reads of a spread table that had lost a node waited for an election](spread-reads-wait-for-election.md)
- [A very slow HTTPS upload is closed](steady-slow-tls-upload-is-closed.md)
- [A slow but steady upload or download was closed after 60 s](steady-slow-transfer-is-closed.md)
- [A node whose log was stuck never restarted its etcd member](stuck-log-stops-etcd-restart.md)
- [Over thin links, an etcd member with an empty disk never rejoined](thin-link-member-never-rejoins.md)
- [A node that could not be called delayed every change](uncallable-reader-delays-changes.md)
- [A node that could not be dialled cost a job 49 s](undiallable-node-costs-a-job.md)
- [A `--local` job waited for ever for a node that could not be dialled](undiallable-node-outlasts-patience.md)
- [A drain that was undone never ended](undone-drain-never-ends.md)
- [Reads wait after a leader dies in the middle of a change](unsettled-write-holds-reads.md)
- [A hung input root fails jobs that do not use it](unused-hung-root-fails-jobs.md)
- [A view of a busy table never opened](view-of-busy-table-never-opens.md)

## Memory or turns had no limit

- [Waits for a job whose clients had gone made a node refuse reads](abandoned-waits-refuse-lookups.md)
- [The ids of recent appends can refuse new ones](append-ids-refuse-appends.md)
- [The logs of appends outgrew their table](append-logs-outgrow-the-table.md)
- [Backups beside restores passed the memory limit](backup-beside-restore-passes-memory.md)
- [A backup over HTTP passed the memory limit](backup-of-long-bounds.md)
- [`collapse` on long lines was in no budget](collapse-takes-memory.md)
- [Every `/outback` delete listed all jobs](delete-lists-all-jobs.md)
- [A delete among many captures of one second took minutes](delete-within-one-second-is-quadratic.md)
- [Each read held two copies of a takedown](each-read-copies-the-takedown.md)
- [An export held a takedown once for each part](exports-copy-takedown-per-part.md)
- [A reader's filter ran for good, or took ten times `--memory`](filter-never-ends.md)
- [A flood of slow clients refuses long look-ups](flood-of-slow-lookups-refuses-lookups.md)
- [A full leader with long keys passes `--memory`](full-leader-passes-memory.md)
- [Requests with no token took any amount of memory](heads-take-any-memory.md)
- [The list of jobs could outgrow its message](job-list-outgrows-its-message.md)
- [Lists of jobs over HTTP were in no budget](job-lists-take-memory.md)
- [Lifted takedowns filled the leader](lifted-takedowns-end-all-writes.md)
- [Lifted takedowns filled the leader's memory](lifted-takedowns-fill-leader.md)
- [Long bounds aborted every node after a commit](long-bounds-abort-every-node.md)
- [Long splitters took the leader past its memory](long-splitters-pass-leaders-memory.md)
- [A long takedown shut other tables out of the cache](long-takedown-shuts-view-cache.md)
- [A look-up's turn was held while waiting or scanning](lookup-turn-held-while-waiting.md)
- [Readers that lose their link hold up look-ups](lost-readers-hold-reply-room.md)
- [Readers that lose their link hold up another reader of long keys](lost-readers-hold-up-cat.md)
- [Many posts at once took the leader past its memory](many-posts-at-once-pass-memory.md)
- [Many takedowns barred a restore with as much memory](many-takedowns-bar-equal-restore.md)
- [A mixed load takes nodes past `--memory`](mixed-load-passes-memory.md)
- [A cluster that is restored onto smaller hosts passes their `--memory`](move-to-too-little-memory.md)
- [A new leader kept expired ids of appends](new-leader-keeps-expired-append-ids.md)
- [Repeated fields passed the memory limit](outback-fields-take-memory.md)
- [Lists of parts blocked look-ups while there was no leader](part-lists-block-leaderless-lookups.md)
- [A URL of slashes passed the memory limit](posted-url-of-slashes-passes-memory.md)
- [300 readers take a node of 64 MiB to over 200](readers-pass-memory.md)
- [Reads starved behind the leader's scans](reads-starved-behind-the-leaders-scans.md)
- [A rebuild held its range's bounds once for each origin](rebuild-copies-bounds-per-origin.md)
- [Repeated appends leaked memory](repeated-ids-leak-memory.md)
- [Requests took a node past its memory before they had a turn](requests-take-memory-before-their-turn.md)
- [A CDX scan outlived its client](scan-outlives-its-client.md)
- [Short reads kept every version of a busy table](short-reads-refuse-appends.md)
- [Slow clients of look-ups refused other look-ups](slow-lookups-refuse-lookups.md)
- [Readers behind one slow link slow the whole cluster](slow-readers-block-lookups.md)
- [Slow small downloads refuse look-ups](slow-small-downloads-refuse-lookups.md)
- [On small nodes, appends waited for other tables' sorts](small-nodes-append-waits-for-sort.md)
- [A small table or part waited for slow downloads](small-part-waits-for-transfers.md)
- [`sort` holds a zstd window for each input](sort-holds-many-zstd-windows.md)
- [`sort` of very long keys needs a little more scratch than its input](sort-long-keys-pass-scratch.md)
- [`sort` of many files passes its memory](sort-many-files-pass-memory.md)
- [`sort -m` on many zstd files needs more scratch than their text](sort-merge-scratch-doubles.md)
- [`sort` needs twice the scratch that it states](sort-scratch-exceeds-input.md)
- [A keeper that stood in for the leader passed its memory](stand-in-passes-memory.md)
- [The 33rd table got no append](table-33-gets-no-append.md)
- [Reads of several tables with long takedowns do not end](takedown-lists-thrash-leader.md)
- [Posted takedowns blocked look-ups while there was no leader](takedown-posts-block-leaderless-lookups.md)
- [A long takedown kept the leader from answering](takedown-starves-the-leader.md)
- [Each view had its own copy of a takedown](views-copy-takedown-past-memory.md)
- [Many views with takedowns stalled the leader](views-with-takedowns-stall-leader.md)
- [Waiting deletes refuse all transfers](waiting-deletes-refuse-all-transfers.md)
- [Jobs that waited for a node all run at once](waiting-jobs-all-run.md)
- [Waiting large posts refused all transfers](waiting-large-posts-refuse-all-transfers.md)
- [Committed posts got 503 under load](write-token-fails-committed-posts.md)

## A request acted twice, or out of order with another

- [A delete overtakes a post whose client has hung up](abandoned-post-overtaken-by-delete.md)
- [A repeat that was delayed before its first look was stored twice](cut-off-repeat-is-doubled.md)
- [A delete behind a job left its captures](delete-behind-job-leaves-capture.md)
- [A deposed leader went on serving old versions and taken-down keys](deposed-leader-serves-stale-reads.md)
- [A job that is refused after its upload frees its request id](failed-upload-job-frees-its-request-id.md)
- [An identical retry was refused](identical-retry-refused.md)
- [`If-Match` overwrote a table that had another ETag](if-match-passes-to-another-table.md)
- [`--if-version` passed on another table of the same name](if-version-passes-to-another-table.md)
- [A late post by HTTP/1.0, or from a client that was cut off, undid a delete](late-plain-post-undoes-delete.md)
- [A late post undid a delete, and a late delete a post](late-post-undoes-delete.md)
- [A lift during an upload applies to half the input](lift-during-upload-commits-half.md)
- [After a `lift`, every night lacked the keys](lifted-keys-never-return.md)
- [A committed job was later called cancelled](old-commit-called-cancelled.md)
- [An old request id became free again](old-request-id-is-free-again.md)
- [A request id that release 0.4.0 had stored took other input](old-request-id-takes-other-input.md)
- [After a restore, an open read lent its takedown to new ones](open-read-lends-lost-takedown.md)
- [An open upload kept all lifted takedowns of its table](open-upload-keeps-lifted-takedowns.md)
- [A paused node stored a post that had been repeated elsewhere](paused-node-doubles-post.md)
- [A queued `merge` committed across a `rollback` or `rm`](queued-merge-survives-rollback.md)
- [A refused post was committed later](refused-post-is-committed-later.md)
- [A refused upload hid a later commit from the metrics](refused-upload-hides-later-commit.md)
- [A late post undid a delete if its retry had other lines](regrouped-retry-lets-post-undo-delete.md)
- [The repeat of a committed restore failed](repeat-of-committed-restore-fails.md)
- [A repeated restore named the wrong backup](repeated-restore-names-wrong-backup.md)
- [A rollback that had acted was reported as refused](repeated-rollback-finds-no-table.md)
- [Replacing a takedown lets a slow reader print its keys](replaced-takedown-leaks-keys.md)
- [A resent `view create` undid a `view rm`](resent-view-create-undoes-rm.md)
- [A restored append was called discarded](restored-append-is-called-discarded.md)
- [A retry with the same lines is refused if they come another way](retry-from-standard-input-is-refused.md)
- [One `rm` or `rollback` acted twice](rm-or-rollback-acts-twice.md)
- [A rollback failed an append that was still uploading](rollback-fails-uploading-append.md)
- [A default `rollback` brought back a version that had been undone](rollback-picks-undone-version.md)
- [A slow repeat of a large append was stored twice](slow-repeat-of-large-append-is-doubled.md)
- [A small HTTP merge survived a rollback](small-http-merge-survives-rollback.md)
- [A job reused files that lacked the keys of a later takedown](takedown-behind-upload-lifts-half.md)
- [A view missed keys across rollbacks](view-misses-keys-across-rollbacks.md)
- [A slow read of a view gave keys that were never visible](view-shows-key-that-was-never-visible.md)
- [A job that waited through a restore committed without its removals](waiting-submit-loses-its-removals.md)

## A count or a report was wrong

- [Appends took bytes out of another job's report](appends-shrink-other-jobs-mirror-bytes.md)
- [A `merge -u` reported keys as removed that were not](changed-count-too-high.md)
- [A clock that was set back hid a failed job, and held a mirror up](clock-set-back.md)
- [A step of the clock named every node as crashed, and so did starting late](clock-step-names-every-node-crashed.md)
- [An emptied collection refused posts](emptied-collection-refuses-posts.md)
- [The alert for a failed job stayed at 0](failed-job-missing-from-metrics.md)
- [A failed job's report did not fit `openapi.yaml`](failed-report-breaks-openapi.md)
- [A recent job's report could lose a few KB when the leader went](fresh-report-shrinks-after-leader-change.md)
- [`per_node.input_bytes` counts packed sizes](input-bytes-count-packed-sizes.md)
- [A large post was refused for repeats that the table did not have](large-post-refused-for-false-repeats.md)
- [A node that joined a job late, and crashed, is not named](late-node-crash-not-named.md)
- [A `lift` in mid-job spoilt the report](lift-spoils-report.md)
- [Lists of chunks could pass the byte bound](lists-of-chunks-can-pass-the-bound.md)
- [`ls` counts a copy that has just been lost](ls-counts-a-lost-copy.md)
- [`ls` counted the copies of a stopped node whose heartbeat was still on its way](ls-trusts-a-queued-heartbeat.md)
- [Many takedowns break restores bound](many-takedowns-break-restores-bound.md)
- [With no fault, a merge failed every time: "the bound cannot pay"](merge-cannot-pay-with-no-fault.md)
- [A merge counted its dropped input as added and removed](merge-counts-dropped-input-as-changed.md)
- [A new leader called an earlier restart a crash](new-leader-calls-earlier-restart-crash.md)
- [Resets from the leader's machine alone failed an upload](one-rejecting-link-fails-upload.md)
- [A new leader counted repeated bytes as first trips](paused-leader-hides-repeats.md)
- [`per_node` had no input after a late change of leader](per-node-input-zero-after-leader-change.md)
- [`job status` does not say why a fourth job waits](queued-job-names-no-cause.md)
- [The repeat of an export failed if its notes were being cleared](repeat-fails-while-notes-are-cleared.md)
- [`repeated_bytes` missed ranges after all nodes restarted](repeated-bytes-miss-restarts.md)
- [A report counts bytes that a fresh cut holds up](report-counts-bytes-of-fresh-cut.md)
- [A report counted bytes that were stuck behind a cut](report-counts-bytes-stuck-at-cut.md)
- [`total_bytes` less `etcd_bytes` was more than crossed between the nodes](report-counts-etcd-bytes.md)
- [A report counted mirror bytes that a cut held up](report-counts-stuck-mirror-bytes.md)
- [After resets, a report counted bytes that never left their machine](report-counts-unsent-bytes.md)
- [A report lacked the second hop of relayed bookkeeping](report-lacks-relayed-bookkeeping.md)
- [A leader that died after the verdict left a report without counts](report-lacks-the-last-count.md)
- [A report lacked a repair that had ended](report-misses-a-finished-repair.md)
- [A report missed the last bytes of a lost race](report-misses-a-lost-race.md)
- [A report missed a repair that was under way](report-misses-a-repair.md)
- [A report misses the answers to checks of copies](report-misses-the-answers-to-checks.md)
- [A finished report shrank when the leader restarted](report-shrinks-after-leader-change.md)
- [A restart from before a job was reported as a crash in it](restart-before-job-called-crash.md)
- [A short step of the clock hid a failed job](short-clock-step-hides-failed-job.md)
- [The members of a new etcd wiped each other's start](silent-member-stalls-new-etcd.md)
- [Part of a repeated recovery file was said to count as replication](spare-repeats-count-as-replication.md)
- [A node that was still starting was called crashed](starting-node-called-crashed.md)
- [`unmatched` was wrong after a takedown, and marked exact](unmatched-after-takedown.md)
- [`unmatched` was too high around merges under a takedown](unmatched-in-merges-under-takedowns.md)
- [A night that was open during an upgrade had a wrong report](upgrade-spoils-open-nights-report.md)
- [The test that a job adds no upkeep failed now and then](upkeep-test-meets-clock-check.md)

## An export's nodes disagreed on its place or its state

- [Dead or paused exports left files that refused later ones](dead-export-leaves-claim.md)
- [Drained machines sent an export to the old mount](drained-machines-send-export-to-old-mount.md)
- [An export of a view could not be repeated once its uploads had expired](expired-view-export-never-ends.md)
- [An export cannot resume on a node with another account number](export-cannot-resume-under-other-uid.md)
- [An export ignored its folder's default ACL](export-ignores-folders-default-acl.md)
- [After a crash of the S3 server an export can never be finished](export-is-stuck-after-server-crash.md)
- [A half-published S3 export cannot be finished under another leader](export-is-stuck-under-another-leader.md)
- [An export lands on an old mount](export-lands-on-old-mount.md)
- [An export lands on the disk of a node that lacks the mount](export-lands-on-one-nodes-disk.md)
- [`export --parts` gives unequal and empty files under a takedown](export-parts-are-uneven-under-a-takedown.md)
- [Two exports mix if the server ignores `If-None-Match`](exports-mix-if-condition-is-ignored.md)
- [With the real folder full, an export lands on an old mount](full-folder-sends-export-to-old-mount.md)
- [An export landed on the old server if the new one lacked the root's folder](new-server-without-roots-folder.md)
- [A paused publisher spoils a later export](paused-publisher-spoils-a-later-export.md)
- [A view that was made anew exported its former tables](remade-view-exports-old-tables.md)
- [The repeat of a stopped export refused its own files](repeat-of-stopped-export-fails.md)
- [An export to S3 lands in another store](s3-export-lands-in-other-store.md)
- [An export of a view to S3 could not be finished](s3-export-of-view-cannot-finish.md)
- [The draft of a shared export was open to all](shared-export-draft-is-open-to-all.md)
- [Nodes exported ZipNum with short blocks](shared-zipnum-has-short-blocks.md)
- [Two nodes without the mount fail every export](two-unmounted-nodes-fail-export.md)

## CDX lines or clients were misunderstood

- [A busy URL's revisit takes a later original](busy-url-revisit-takes-later-original.md)
- [One CDX line refused a field of CDXJ](cdx-line-refuses-cdxj-field.md)
- [A CDXJ line that is not clean Unicode had no fields](cdxj-line-loses-its-fields.md)
- [`collapse` gave equal lines once although they lacked its field](collapse-drops-copies-without-field.md)
- [A filter on the whole line gave nothing if it had a colon](colon-in-line-filter-is-ignored.md)
- [Corrected post keeps stale capture](corrected-post-keeps-stale-capture.md)
- [A delete ignored CDXJ's other fields](delete-ignores-other-cdxj-fields.md)
- [Deleting an answered line removed nothing](delete-of-answered-line-removes-nothing.md)
- [A delete spared submitted captures](delete-spares-submitted-captures.md)
- [`dns:` records of Java indexers, and some hosts, were not found](dns-and-unicode-hosts-not-found.md)
- [A folder's takedown left its own page](folder-takedown-leaves-its-pages.md)
- [A header swallowed a posted file](header-swallows-posted-file.md)
- [URLs that are not ASCII reached cdx_toolkit garbled](json-garbles-urls.md)
- [Long bad line is not skipped](long-bad-line-is-not-skipped.md)
- [A misspelt negated filter kept all lines](misspelt-negated-filter-keeps-all.md)
- [A revisit a few lines after its original stayed unresolved](near-revisit-is-not-resolved.md)
- [A null method misfiled a capture](null-method-misfiles-capture.md)
- [One odd line fails a whole filtered CDX query](one-odd-line-fails-filter.md)
- [One URL broke an XML answer](one-odd-url-breaks-xml-answer.md)
- [One post hid a host's other captures](one-post-hides-hosts-captures.md)
- [OpenWayback could not send the token](openwayback-cannot-send-token.md)
- [A domain query left out its host's ports](outback-domain-omits-ports.md)
- [Filters tested other values than were answered](outback-filter-misses-shown-values.md)
- [A text filter missed fields with line ends](outback-text-filter-misses-lines.md)
- [Pages gave captures that one long query collapses](pages-repeat-collapsed-captures.md)
- [Pages shift when their table changes](pages-shift.md)
- [cdx_toolkit ended early, with no error](paging-ends-silently.md)
- [Posted digest doubles submitted capture](posted-digest-doubles-submitted-capture.md)
- [pywb was given another capture than it asked for](pywb-gets-another-capture.md)
- [pywb missed a form with a line end and a literal escape](pywb-misses-form.md)
- [pywb found no captures of an IPv6 address](pywb-misses-ipv6-host.md)
- [A repeated type spoils a CDX line's URL](repeated-type-spoils-url.md)
- [Resuming dropped resolved revisits](resume-key-drops-resolved-revisits.md)
- [A resume key skipped a capture](resume-key-skips-a-capture.md)
- [A revisit had another original on a page](revisit-differs-between-pages.md)
- [Filters ran before `resolveRevisits`](revisits-resolved-after-filter.md)
- [A post was refused for repeated lines that its table did not have](rewritten-range-refuses-post.md)
- [Seeks read all hidden lines](seek-reads-all-hidden-lines.md)
- [A space in a WARC's name moved a CDX line's fields](space-in-warc-name-shifts-columns.md)
- [Spaces shifted the seven columns](spaces-shift-seven-columns.md)
- [A star in a body found other requests](star-in-body-finds-other-requests.md)
- [A takedown shifted pinned pages](takedown-shifts-pinned-pages.md)
- [Ten columns pass for eleven](ten-columns-pass-for-eleven.md)
- [A CDX type with two parameters spoils the URL](type-with-two-parameters-spoils-url.md)
- [An unclear line deleted other captures](unclear-delete-takes-other-captures.md)
- [An unknown field, or 14 columns, silently gave too few lines](unknown-field-gives-few-lines.md)
- [An unknown parameter ended paging silently](unknown-parameter-ends-paging.md)
- [A URL took an odd type](url-takes-odd-type.md)
- [A URL that ends in a word like `1/2,` is cut](url-with-slashed-word-is-cut.md)
- [wayback's names left a revisit unresolved](wayback-names-leave-revisit-unresolved.md)
- [A takedown of a www domain hid other sites](www-takedown-hides-other-sites.md)
- [The XML prefix query left out a folder's page](xml-prefix-omits-folder-page.md)

## etcd, S3 or HTTP did what the code did not expect

- [A broken S3 answer with status 200 is not retried](broken-s3-answer-is-not-retried.md)
- [A busy etcd member deposed the leader](busy-etcd-deposes-leader.md)
- [An etcd member with a zeroed log or a short database never rejoins](damaged-etcd-never-rejoins.md)
- [A post by HTTP/1.0 that closed its sending side got no answer](half-closed-post-gets-no-answer.md)
- [Half-renewed credentials failed a job](half-renewed-credentials-fail-job.md)
- [HTTP/1.0 was refused from 32 KiB on](http-1-0-refused-early.md)
- [An early etcd 3.4 could not be read after a large takedown](large-etcd-page-stops-elections.md)
- [An old etcd member stops the cluster for a minute](old-etcd-member-stops-the-cluster-for-a-minute.md)
- [A member was removed for an etcd that was too old to join](older-etcd-removes-member.md)
- [An unused profile spoilt the credentials file](other-profile-spoils-credentials.md)
- [Renewing the credentials file in place failed a job](renewed-credentials-fail-job.md)
- [A server that streams whole objects in chunks is refused](s3-chunked-whole-answer-refused.md)
- [An ETag that is no MD5 fails a job](s3-etag-that-is-no-md5-fails-job.md)
- [A made-up ETag of parts fails a job on a sound object](s3-made-up-etag-of-parts-fails-job.md)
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
- [A byte order mark inside a joined list kept a key](joined-list-keeps-removed-key.md)
- [A file name in Latin-1 ended all later elections](latin1-file-name-ends-all-leaders.md)
- [A restart of the leader let a CRLF removal list pass](leader-restart-accepts-crlf-list.md)
- [A node emptied the folder behind a linked `scratch`](linked-scratch-is-emptied.md)
- [A list of paths with CR line ends is refused above 1 MiB](long-cr-list-is-refused.md)
- [A failed download with long headers committed as keys](long-http-headers-commit-as-keys.md)
- [A pattern of 4,096 bytes was refused](longest-pattern-is-refused.md)
- [No leader on a disk without hard links](no-hard-links-no-leader.md)
- [Fields that end in NUL passed for UTF-16](nul-ended-fields-pass-for-utf16.md)
- [Numbers with a leading zero were octal](padded-numbers-are-octal.md)
- [A page behind a blank gzip member committed as keys](page-behind-blank-member-commits.md)
- [A page behind a long comment committed as keys](page-behind-comment-commits-as-keys.md)
- [A takedown's reason was limited in bytes](reason-is-limited-in-bytes.md)
- [A report that was reformatted stopped the next night](reformatted-report-is-refused.md)
- [A list that had removed a marked key failed later merges](removed-marked-key-fails-later-merges.md)
- [`sort -o` opened a file with an ACL to its group](replaced-file-opens-to-its-group.md)
- [`--report` emptied a file that was no report](report-empties-input.md)
- [`--report /dev/stdout` erased the log behind it](report-erases-log.md)
- [A second removal list hides one with CR line ends](short-cr-list-beside-another-accepted.md)
- [`sort -o /dev/fd/N` appended](sort-appends-to-open-file.md)
- [`sort -o` by a container's `nobody` takes the group's rights](sort-as-nobody-drops-group.md)
- [A signal spoilt the file that `sort` overwrote in place](sort-fd-output-spoilt.md)
- [`sort -h` printed the help as its output](sort-h-prints-help.md)
- [`sort -o` in a container gave a file to `nogroup`](sort-in-container-with-foreign-group.md)
- [`sort -m` spoils an input that it prints to](sort-merge-prints-over-input.md)
- [`sort -o` fails in a user namespace on a file with an ACL](sort-refuses-acl-in-container.md)
- [`{ read header; sort; } < FILE` was refused](sort-refuses-input-after-header.md)
- [`sort -o` refuses some writable files](sort-refuses-writable-output.md)
- [`sort -o` undid a `chmod`](sort-undoes-chmod.md)
- [A sound removal list with a CR inside a key is refused](sound-removal-list-refused.md)
- [`--report` kept last night's verdict](stale-report-after-failed-submit.md)
- [Some UTF-16 files committed as keys](utf16-commits-as-keys.md)
- [A WARC archive committed as keys](warc-commits-as-keys.md)
- [A sound gzip file of a round size was refused](whole-gzip-of-round-size-is-refused.md)
- [`?` leaves out names that are not ASCII](wildcards-match-bytes.md)
- [The working folder's name is read as a pattern](working-folder-is-read-as-a-pattern.md)

## A backup or a restore mishandled its place or its table

- [A backup deleted an operator's file](backup-deletes-foreign-file.md)
- [Empty spans piled up until a restore was refused](backup-of-dated-keys-cannot-be-restored.md)
- [A backup that went to an old mount was forgotten](backup-on-old-mount-is-forgotten.md)
- [One command made backups without end](backup-that-cannot-delete-never-ends.md)
- [One unreadable list stopped all backups](bad-sector-stops-all-backups.md)
- [A cleared place kept a removed URL](cleared-place-keeps-removed-url.md)
- [A damaged list of takedowns was dropped by the next backup](damaged-list-drops-takedowns.md)
- [A failed backup's claim blocked all later ones](failed-backup-blocks-all-later-ones.md)
- [A failed backup of a live table filled its place](failed-backup-of-live-table-fills-its-place.md)
- [A place that backups had left was restored as the latest](former-place-restores-old-backup.md)
- [A place that was named through a link was restored from an old mount](linked-place-restores-old-mount.md)
- [A place inside another stopped that one's backups](nested-place-breaks-other-tables-backups.md)
- [One machine's misreading failed every restore](one-hosts-bad-cache-fails-restore.md)
- [One machine's expired keys failed every restore](one-hosts-expired-keys-fail-restore.md)
- [An old copy of a place was restored under another of its names](other-name-restores-old-copy.md)
- [A read-only copy of the backups could not be restored](read-only-copy-cannot-be-restored.md)
- [A restore dropped the guard on appended lines](restore-drops-append-guard.md)
- [A restore deleted kept versions](restore-lowers-keep.md)
- [A restore onto a view left an open job](restore-onto-view-leaves-open-job.md)
- [A damaged list of takedowns barred the backups of a restored cluster](restored-takedowns-bar-backup.md)
- [Removing a table failed its running backup](rm-fails-running-backup.md)
- [The cluster that made a backup restored an older copy of its place](same-cluster-restores-old-copy.md)
- [An old copy was restored through a second mount](second-mount-restores-old-backup.md)
- [A slow backup overwrote the record of a later one](slow-backup-hides-later-one.md)
- [A stray folder stopped all clearing](stray-folder-stops-clearing.md)
- [A lost mount left a confirmed backup without a piece](unmount-during-backup-loses-its-piece.md)
- [A table's restore failed after the whole cluster was restored](whole-restore-fails-open-restore-job.md)

## A takedown or a token covered too much or too little

- [An amended takedown barred a restore](amended-takedown-bars-restore.md)
- [No backup had a view's takedown](backup-lacks-view-takedown.md)
- [Carried takedowns barred all restores](backup-of-rebuilt-cluster-bars-restores.md)
- [Counts tell a reader how many keys are hidden](counts-reveal-hidden-keys.md)
- [A download that was cut off gave keys that were taken down](cut-off-download-outlives-takedown.md)
- [The default input root held the cluster's secrets](default-input-root-has-the-secrets.md)
- [`diff` forgot a takedown that one table had applied](diff-of-tables-forgets-applied-takedown.md)
- [A download gave keys that were taken down after it began](download-outlives-takedown.md)
- [An export appeared with keys that were taken down meanwhile](export-outlives-takedown.md)
- [A failed restore added takedowns](failed-restore-adds-takedowns.md)
- [A table's first night refused takedowns](first-night-refuses-takedown.md)
- [A machine that is frozen through a whole rotation serves the old token](frozen-vm-misses-whole-rotation.md)
- [A half-rotten copy of the takedowns counted as whole](half-rotten-takedowns-count-as-whole.md)
- [Kept versions hold a removed key on the disks](kept-versions-hold-removed-key.md)
- [Lifted takedowns stayed in backups](lifted-takedown-stays-in-backups.md)
- [A matched CDX line outwaits its takedown](matched-line-outwaits-takedown.md)
- [An old takedown broke off a slow client's changes](old-takedown-breaks-slow-changes.md)
- [A rebuilt cluster's backup ended earlier takedowns](older-backup-loses-its-takedowns.md)
- [Any takedown broke off slow XML answers](other-takedown-breaks-slow-xml.md)
- [A page's takedown hid other pages' POST requests](page-takedown-hides-other-posts.md)
- [Page takedown leaves its posts](page-takedown-leaves-its-posts.md)
- [The manual's settings for pywb showed the token](pywb-setting-shows-the-token.md)
- [A refused restore added takedowns](refused-restore-adds-takedowns.md)
- [A download of a view that was made anew missed takedowns](remade-view-download-misses-takedown.md)
- [A slow look-up of a view that was made anew missed takedowns](remade-view-lookup-misses-takedown.md)
- [Removed keys stayed on the disks](removed-keys-stay-on-disk.md)
- [A slow read of repeated keys gave keys that were taken down](repeated-keys-outlive-takedown.md)
- [A restore's report lacked the bytes of its takedowns](restore-report-lacks-takedowns.md)
- [Restored view takedown drops keys](restored-view-takedown-drops-keys.md)
- [A rotten copy of the takedowns hid the sound ones](rotten-takedowns-hide-sound-copy.md)
- [A slow `cat` gave keys that were taken down long before](slow-cat-outlives-takedown.md)
- [A large sorted CDX answer gave lines that were taken down](sorted-answer-outlives-takedown.md)
- [A slow client's look-up gave keys that were taken down meanwhile](spooled-lookup-outlives-takedown.md)
- [An export whose last step was held up appeared with keys that were taken down](stalled-export-outlives-takedown.md)
- [What a stolen token had added outlasted a rotation](stolen-tokens-edit-outlasts-rotation.md)
- [A takedown and an append together break off a slow CDX answer](takedown-and-append-break-slow-cdx.md)
- [A token for one table read another table's backup](token-reads-other-tables-backup.md)
- [The rights on a view went by its name](view-rights-go-by-its-name.md)
- [A view counted equal takedowns twice](view-shares-takedown-limit.md)
- [A takedown on a view left its tables open](view-takedown-leaves-tables-open.md)
- [A read that had waited for its holders missed a takedown](waiting-read-misses-takedown.md)
- [A write token read the cluster's token from another host](write-token-reads-other-hosts-secrets.md)

## A version or a file was wrongly kept, dropped or left unreadable

- [An append committed a version that one machine could lose](append-commits-beside-single-copies.md)
- [An append drops a version of an older table](append-drops-version-of-older-table.md)
- [A verified backup of long CDX lines could not be restored](appended-long-line-spoils-backup.md)
- [Discarded appends were kept for ever](discarded-appends-are-kept-for-ever.md)
- [Frequent elections kept a removed table](elections-keep-removed-table.md)
- [A long CDX line committed a table that could not be read](long-cdx-line-commits-unreadable.md)
- [Odd CDX lines stopped rewrites of sound files](odd-cdx-lines-stop-rewrites.md)
- [Corrections pushed versions out of `--keep`](one-large-correction-ends-rollback.md)
- [A version that only a reader held was not repaired](open-version-is-not-repaired.md)
- [A file that was put back before its delta was deleted](put-back-layer-is-deleted.md)
- [A post of stored lines was confirmed while they had one copy](repost-is-confirmed-on-one-copy.md)
- [A rollback let an appended version go](rollback-drops-appended-version.md)
- [A rollback of an old table ended all its writes](rollback-of-old-table-ends-all-writes.md)
- [Damage to different layers of two copies lost a range](rot-in-two-layers-loses-range.md)

## Ranges or parts were uneven

- [A table that grew in one place stopped splitting](growing-table-stops-splitting.md)
- [Keys with a very long shared prefix stay on one node](long-shared-prefix-stays-on-one-node.md)
- [Many hot keys piled a table on a few nodes](many-hot-keys-skew-ranges.md)
- [No rebalance under appends](no-rebalance-under-appends.md)
- [A table that had shrunk stopped splitting](shrunk-table-stops-splitting.md)
- [A range that grew by small appends was not split](tiny-merges-never-split.md)
- [The parts of a view's export were uneven](view-export-parts-uneven.md)

## One release misread the work of another

- [A place that the backups of 0.8.0 had left was restored as the latest](former-place-of-earlier-release-restores.md)
- [Starting 0.7.0 on an upgraded cluster deleted both copies of ranges](going-back-one-release-deletes-table.md)
- [An old client confirmed a nearly empty backup](old-client-makes-empty-backup.md)
- [An old leader ignored a token's tables](old-leader-ignores-table-rights.md)
- [A backup of 0.8.0 that was copied over the data folders revived a token](overwriting-earlier-backup-revives-token.md)
- [A cluster that an earlier release restores forgets later takedowns](restore-by-earlier-release-drops-takedowns.md)
- [The upgrade dropped keys that were hidden only in a view](upgrade-drops-keys-hidden-in-view.md)
- [An upgrade failed an open job on tmpfs](upgrade-fails-open-job-on-tmpfs.md)
- [A job that was open during an upgrade lost a file](upgrade-in-mid-sort-loses-a-file.md)
- [An error page that 0.8.0 took as keys outlived the upgrade](upgrade-keeps-refused-page.md)
- [Upgrade passes takedown limit](upgrade-passes-takedown-limit.md)
- [An upgrade strands a rotation that 0.8.0 broke off](upgrade-strands-broken-off-rotation.md)

## Others

- [A restore took an older backup if every node had an old mount](all-old-mounts-win-restore.md)
- [Append drops version within keep](append-drops-version-within-keep.md)
- [Appends of long keys could pass the least memory](appends-of-long-keys.md)
- [Bare layer deleted before repair](bare-layer-deleted-before-repair.md)
- [Restoring a whole cluster undoes later takedowns](cluster-restore-revives-takedowns.md)
- [Both copies of a range stayed in one rack](copies-stayed-in-one-rack.md)
- [`drain` and `replace` advised each other for a dead etcd member](drain-and-replace-advise-each-other.md)
- [A drain failed over an etcd member that had been given up](drain-blames-given-up-member.md)
- [A drain counted a node's files, in place of asking whether all data was safe](drain-counted-files.md)
- [An export needs most machines](export-needs-most-machines.md)
- [After one failed write, a keeper's notes were never written again](failed-note-is-never-written-again.md)
- [Host rebuilt elsewhere undoes revocation](host-rebuilt-elsewhere-undoes-revocation.md)
- [Ids outlast their ten minutes](ids-outlast-their-ten-minutes.md)
- [A collision of job ids confirms a post](job-id-collision-confirms-post.md)
- [A lasting refusal of a post was a 503](lasting-refusal-of-post-is-503.md)
- [A late S3 object was said to fail a job](late-s3-object-fails-job.md)
- [Without hard links, a keeper with later records never caught up](later-records-need-hard-links.md)
- [A note that was left confirmed a stale export](left-note-confirms-stale-export.md)
- [A takedown that is lifted during a restore stays lifted](lift-during-restore-stays-lifted.md)
- [A lost cache fails a night that has an older new file](lost-cache-and-late-folder-fails-job.md)
- [A lost cache fails a night](lost-cache-fails-a-night.md)
- [A new cluster restores from an old copy of the backups](new-cluster-restores-old-copy.md)
- [The nightly guide left a dead node needed](nightly-guide-leaves-dead-node-needed.md)
- [An old job's error showed a listed key to the read-only token](old-job-error-quotes-key.md)
- [Old releases destroy newer tables](old-releases-destroy-newer-tables.md)
- [One old mount decided which backup was restored](one-old-mount-wins-restore.md)
- [Other datasets load fails cut off load](other-datasets-load-fails-cut-off-load.md)
- [Another table's appends delayed moves by ten minutes](other-tables-appends-delay-moves.md)
- [A page behind blank lines committed as keys](page-behind-blank-lines-commits.md)
- [Posts with ids block leaderless lookups](posts-with-ids-block-leaderless-lookups.md)
- [`cluster recover` printed lines of JSON](recover-prints-log-lines.md)
- [Cluster commands exited 0 when every node refused them](refused-commands-exit-0.md)
- [A post that the next leader refused commits later](refused-post-commits-later.md)
- [A repeated `drain` or `replace` exited 0 with its work undone](repeated-drain-exits-0.md)
- [Resets at the leader refuse a job with a removal list](resets-at-leader-refuse-removal-list.md)
- [A restore dropped overlapping takedowns](restore-drops-overlapping-takedowns.md)
- [A rotten old version stalled the backup of a sound one](rotten-old-version-stalls-backup.md)
- [A repeated `cluster recover` was suspected to fail](second-recover-fails.md)
- [Several machines that go back together serve the earlier state](several-machines-go-back.md)
- [Slow request makes token in rotation](slow-request-makes-token-in-rotation.md)
- [A source that lies commits wrong keys](source-that-lies.md)
- [Start in rotation keeps old roots](start-in-rotation-keeps-old-roots.md)
- [Start in rotation misses move](start-in-rotation-misses-move.md)
- [A switched link mixed two nights where machines have copies](switched-link-mixes-copies.md)
- [A table's token took other names](table-token-takes-other-names.md)
- [Among 1,000 nodes, some pass `--memory`](thousand-nodes-pass-memory.md)
- [Notes that could not be cleared confirmed a stale export](uncleared-notes-confirm-stale-export.md)
- [An accepted upload could have one copy, and was never repaired](uploads-were-never-repaired.md)
- [Whole restore revives revoked token](whole-restore-revives-revoked-token.md)
- [A keeper's log that lost its end passed for the whole](zeroed-block-halves-records.md)
