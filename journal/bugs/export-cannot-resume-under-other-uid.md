# An export cannot resume on a node with another account number

Found by a tester, a model. 0.6.0 fails too, at the last step.

**How it showed.** The node that began an export into an empty folder died. The same command then failed with "cannot keep the permissions of ...: Operation not permitted".

**Cause.** Each begin and publish copies the target's permissions to the draft, which only its owner may do, even if nothing would change.

**Fix.** Another account's draft is left as it is if it has those permissions already. If the target's have changed since, the export still refuses, so that nobody gains access.

**Test.** The case `export-cannot-resume-under-other-uid`.

**Cost.** None.
