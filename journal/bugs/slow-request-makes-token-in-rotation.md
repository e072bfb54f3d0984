# Slow request makes token in rotation

Found by a tester, a model. **It is open.**

**How it showed.** If the old token sends the head of `POST /v1/tokens` before `cluster rotate` and the body after it, it creates a token that the operator's check of the list has missed and that outlasts `--finish`.

**Cause, by the tester's reading.** src/http/routes.cpp:175 asks `has_latest_token` once, at the head. `create` in src/cluster/granting.cpp reads the body and waits for a turn afterwards, and then acts with the node's own new token.

**Fix.** None yet.

**Test.** The case `slow-request-makes-token-in-rotation`, which is expected to fail.
