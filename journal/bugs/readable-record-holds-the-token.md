# `secrets/installed` could be open to others

**How it showed.** A lead of a tester (a model). A readable `token` was refused, but not a readable `installed`, which holds it too.

**Cause.** Only the token's own file was checked.

**Fix.** The same check covers `installed`, if the token is in it.

**Tests.** `test_a_record_with_the_token_is_refused_if_others_can_read_it`.

**Cost.** Such a folder needs `chmod -R go-rwx` before its node starts.
