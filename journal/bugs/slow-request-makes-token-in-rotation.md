# Slow request makes token in rotation

Found by a tester, a model.

**How it showed.** If the old token sends the head of `POST /v1/tokens` before `cluster rotate` and the body after it, it creates a token that the operator's check of the list has missed and that outlasts `--finish`.

**Cause, by the tester's reading.** src/http/routes.cpp:175 asks `has_latest_token` once, at the head. `create` in src/cluster/granting.cpp reads the body and waits for a turn afterwards, and then acts with the node's own new token.

**Fix.** The check at the head is gone. `edit_grants` judges the client's token by the secrets that it is about to change, so the keepers' agreement orders it with the rotation. That covers revoking too, which the old token could still do.

**Test.** The case `slow-request-makes-token-in-rotation`, and `old-token-revokes-in-rotation`.

**Cost.** During a rotation, a client needs the new token to revoke one over HTTP. The refusal takes a round of calls to the keepers.
