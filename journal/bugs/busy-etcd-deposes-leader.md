# A busy etcd member deposed the leader

**Found by** a model that compared the code with etcd's source.

**How it showed.** With a proxy that answers four writes with `429 too many requests`, the leader's epoch went from 1 to 5.

**Cause.** Every 429 was taken for "out of space", which no other member and no retry can cure. But etcd's gateway gives 429 for gRPC's `ResourceExhausted`,
which also means that one member is 5,000 entries behind (`api/v3rpc/rpctypes/error.go`). That list has a second such answer: `not capable`, from a member that has just started,
is `Unavailable` up to 3.5, and `FailedPrecondition` in 3.6.

**Fix.** Both count as no answer, so the request goes to the next member. One function reads etcd's statuses, `is_final_refusal`. Neither the status nor the code tells the two 429s apart, so it reads the message.

**Test.** `tests/test_etcd_answers.py`. The answers come from the proxy: no real member was driven that far behind.

**A second look.** A model that wrote neither read this fix and [the check of versions](older-etcd-removes-member.md), and found no fault. It ran no new trigger.
