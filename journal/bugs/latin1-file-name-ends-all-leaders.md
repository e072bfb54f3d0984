# A file name in Latin-1 ended all later elections

Found by a tester, a model, in release 0.8.0.

**How it showed.** A `--local` job waited 8 s for a node whose file was `café.txt` in Latin-1. It committed, but `job wait` hung, and after the next change of leader every election ended with "cannot parse a prefixsort.pb.Report".

**Cause.** The name went into the report's `longest_wait`, a protobuf `string`. Protobuf writes such a field whatever it holds, and refuses to parse it unless it is UTF-8. Each new leader parses all reports.

**Fix.** Every `string` field of every message is now `bytes`, so nobody has to judge which can hold a user's bytes. That covers `phase`, `waiting_for`, `obstacle` and `kept_folder`. Both types are the same on the wire, so a report that 0.8.0 stored now parses. The keys of one map stay strings, as protobuf demands: they are the fixed names of the secrets. No message can now be written that does not parse. Skipping a report that is unreadable for another reason was rejected: a table's totals come from it, and guards and merges would act on zeros.

**Test.** `jobs/latin1_file_name_ends_all_leaders`. `tests/test_schemas.py` refuses a new `string` field.

**Cost.** None.
