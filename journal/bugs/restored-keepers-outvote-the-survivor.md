# Restored keepers do not wait for the one that kept its disk

Found by a later tester, a model, on 0.6.0.

## How it showed

Three of four machines were restored from a backup, and started ten seconds before the fourth. They elected a leader at once. A later table was gone, and keys that had been taken down were served.

## Cause

"If every disk is a copy, the whole cluster was moved" looked only at the keepers that had answered, and counted them as sound.

## The fix

That rule is deleted. Copies are a quorum only if every keeper answers or has been given up, which a moved cluster meets. The same holds if the copies are on record as the only keepers that a write needs, since the rest may have been let back in after the backup.

## Tests

The case `restored-majority-erases-survivor`, and `CopiesWaitForEveryKeeperThatMayHaveKeptItsDisk`. An older test required that three copies of four suffice, which was this bug.

## Cost

A cluster that is restored or moved waits for all keepers. Commands name the missing ones, which can be started empty or given up.
