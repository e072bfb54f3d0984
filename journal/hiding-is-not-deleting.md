# Hiding is not deleting

Up to release 0.7.0, every job left out the keys of the [takedowns](takedowns.md) in force. That is safe for `submit`, whose input brings them back after a `lift`.
But a table that is kept by `merge` is the only home of its old keys. Two merges after a mistaken takedown, no kept version had them (the case `lifted-takedown-loses-merged-keys`).
And the read-only token, which every replay server holds, could list the prefixes and the reasons (`readers-see-takedowns`).

## The rule

A merge applies no takedown. Only `--remove` and `--remove-prefix` drop its keys.

| Option | Why, or why not |
|---|---|
| Keep the base's hidden keys, and drop those of the new input | Yesterday's input is as hard to get again as the base |
| Move the dropped keys to a side file, which `lift` merges back | A new kind of file to mirror and repair, and `lift` would wait for a job |
| Keep the last version from before each takedown | It lacks the keys that came later, and holds a whole table's space |
| **Give a merge no takedowns** | Chosen. One line in `takedowns_to_apply` |

Only the last was built. The rest follows from two lists that were there already:

- A job's record names the takedowns of which its version has *no* key. A merge names none. So readers hide all that are in force, and the next `submit` takes them all for new, and drops their keys from the files that it reuses.
- A version's list of files names the takedowns that may have dropped *some* keys. A merge carries on its base's, so after a `lift` the next `submit` still reads everything.

Copying the base's first list into the merge's record would be wrong: readers would then show the hidden keys of the merge's own input.

The rule deleted a special path. A long `--remove` list is applied by range only in a merge, where origins used to fetch the takedowns alone, and a new takedown ruled that plan out.
A merge that an earlier release had accepted with takedowns now fails, and says to merge again. Some of its runs may lack the keys already, so it could be finished by neither rule.

## What the read-only token could learn

Every `GET` route was read for keys, prefixes and reasons, and a test now asks them all.

| Route | Found | Now |
|---|---|---|
| The list of takedowns | Prefixes and reasons | 403 |
| A job's error | A `--remove` list with CRs failed the job with a message that quoted a key | Only the leader's log quotes it |
| The CDX server's `showNumPages` | It counted stored lines: one page for a hidden URL, none for an absent one. Ever longer prefixes would spell the URL out | Pages start at the first line that is shown |
| Parts, versions, reports, metrics, the status page, the `ETag` | Counts, and a hash of random ids. No bounds and no removals | Unchanged |
| The nodes' own protocol | It never accepted that token | Unchanged |

Pages could leave out every hidden line, but at two calls to a holder for each listed key, and a takedown may list 127,000. So counts still show how many keys are hidden, and roughly where.

## Cost

Hidden keys take their space until a `submit` or a removal, and reads go on passing over them: a CDX query for a hidden host of 2 million lines took 0.2 to 0.4 s on a busy machine.
Under a takedown, the first `submit` after each merge reads the base to drop them, and is not sifted.

## Tests

`tests/test_takedown_chains.py` runs seeded chains of submits, merges, takedowns, lifts and rollbacks against a model, by every kind of input, and checks the keys, `keys`, D and the bound at each step.

## A tester's try

A model that did not write the rule ran four more seeds of the chains, and 13 merges with `-u --keep 1` under a takedown, with a lost disk and a killed leader. No key was lost or shown.
One leak was left: a file of keys that was given as `--shared-list` had a line quoted in the job's error. Until a line has named a file, only the log now quotes one.

**The replaced tests** are as strict as they can be. The fault harness's model still demands exact keys and counts, and its checker is tested to reject a merge that drops hidden keys.
The test of removal lists lost an exception. That of the read-only token demands the 403 only for takedowns.
