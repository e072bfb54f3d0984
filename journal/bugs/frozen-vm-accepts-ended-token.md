# A machine that was frozen with its clocks accepted a revoked token

Found by a tester (a model).

**How it showed.** After it resumed, the token read one table and removed another.

**Cause.** It judged its lease on the tokens by its own clock alone.

**Fix.** [The check against another machine's clock](frozen-vm-serves-stale-reads.md) comes before any token is accepted over HTTP.

**Test.** `tests/cases/tokens/frozen_vm_accepts_ended_token.py`.

**Cost.** As there.
