# A node that was out of descriptors kept a revoked token

Found by a tester (a model).

**How it showed.** A node of a local cluster had no free descriptors for 3 s during `token revoke`, and accepted the token from then on.

**Cause.** It noted the files' versions before it had read them, and renewed its lease whether or not it could read them.

**Fix.** A failed read notes nothing and renews nothing. A cluster file that was read but is wrong is still ignored, since an edit must not stop the nodes. Telling the two apart by the error's kind failed, as they share one. `ClusterWatch` had the same mistake.

**Test.** `tests/cases/tokens/lack_of_descriptors_keeps_revoked_token.py`.

**Cost.** A local node that cannot read its folder for 20 s refuses requests until it can.
