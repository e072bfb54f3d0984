# A WARC archive committed as keys

Found by a tester, a model, in release 0.8.0.

**How it showed.** `*.gz` matched an index of 20 lines and its archive, and the table had 994 keys.

**Cause.** There was no signature for WARC.

**Fix.** WARC and ARC are refused by name, each by its start and one of its fields.

**Test.** `input/warc_commits_as_keys`; `WebArchivesAreRefusedButNotKeysThatResembleThem`.

**Cost.** None.
