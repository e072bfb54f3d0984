"""As `ended-token-on-returning-host`, but n3 returns while all others are stopped, so it cannot learn that
the rotation is finished. In the control they run.

A node that cannot show that its secrets are current gives no table and no secret, but still its metrics."""

from cases.tokens.ended_token_on_returning_host import finish_without_n3
from cases.rig.basics import until
from cases.rig.client import token_in


def show(control):
    c, old, laptop = finish_without_n3()
    if not control:
        c.stop(0, 1, 2)
    c.start(3)
    until(lambda: c.ask(3, "/metrics/node")[0] == 200, "n3's metrics")
    status = c.attempt("cluster", "sync", at=laptop, show=True)[0]
    removed, said, _ = c.ask(3, "/v1/tables/index", "DELETE", token=old, timeout=60)
    is_refused = removed == 401 if control else removed == 503 and b"most keepers" in said
    c.must("cluster", "sync")
    return status == 0 or token_in(laptop) == c.token or not is_refused, (
        f"the old copy's sync exits {status}; the ended token's DELETE gets {removed}: {said[:200]!r}"
    )
