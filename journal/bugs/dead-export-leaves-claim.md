# Dead or paused exports left files that refused later ones

Two limits that models noted in their own fixes, for [claims](failed-backup-blocks-all-later-ones.md) and for [paused publishers](paused-publisher-spoils-a-later-export.md).

**How it showed.** On a store without conditional PUT, exports that died with a claim made every later export to that target fail. And a publisher that was paused, while another finished and the user deleted the target, put its id back there, with the same effect.

**Cause.** A claim did not say how far its writer had got, so each one had to be taken for that of a paused winner. Nobody removed a late id.

**Fix.** Claims now follow Disk Paxos. Each has a round, is put empty, and gets its bytes only once it has proved to be the latest. A later round takes over from any number of dead ones, and adopts only bytes that may have been chosen. Backups share the code.
A publisher that finds its drafts gone, and nothing but its own id in the target, deletes that id.

**What remains is by design.** An export that dies after its id was chosen owns the target, and the same command finishes it. So does one that is paused as above and then killed. Another export is told that the target is not empty, and to remove it. That includes an export of the table's next version, which adopts the chosen id but publishes nothing; `TABLE@N` finishes the first (`test_an_export_that_died_with_a_chosen_claim_is_not_mixed_with_a_later_version`).

**Tests.** `test_claims_of_two_dead_exports_refuse_no_later_one` and `test_a_publisher_that_was_given_up_leaves_no_id_in_an_emptied_target`. Both fail without the fix.

**Cost.** Five more requests for a claim, and one more for each export to S3.
