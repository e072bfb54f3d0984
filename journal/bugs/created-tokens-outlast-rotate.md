# A token that the old token made outlasted the rotation

Found by a tester (a model).

**How it showed.** It was created after the operator had checked the list, and could remove tables after `--finish`.

**Cause.** The old token could create others until the end, and `--finish` said nothing of created tokens.

**Fix.** During a rotation only the new token may create others. `--finish` says how many created tokens stay valid.

**Test.** `tests/cases/tokens/created_tokens_outlast_rotate.py`.

**Cost.** A program that creates tokens needs the new token as soon as a rotation begins.
