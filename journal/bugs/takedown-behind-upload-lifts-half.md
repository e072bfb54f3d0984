# A job reused files that lacked the keys of a later takedown

Found by reading, as the same mistake as [a lift during an upload](lift-during-upload-commits-half.md).

**How it showed.** A night was queued behind an upload, and a takedown was added. After the lift, the table had its keys of the new file, but none of the old one's.

**Cause.** An upload takes the takedowns when it ends, so its version lacked keys that the job behind it was to keep. That job reused the version's files anyway.

**Fix.** A job reuses files only if it applies all takedowns that they were read with. Otherwise it compares keys, and its report says why.

**Test.** The case `takedown-behind-upload-lifts-half`.
