"""Once a rotation has begun, the old token asks over HTTP to revoke a created one. That must be refused, and
the new token must be able to. In the control the old token does not ask."""

from pathlib import Path

from cases.rig.hosts import HostCluster


def show(control):
    c = HostCluster(3)
    old = c.token
    token = c.must("token", "create", "--allow", "read", "--name", "replay").decode().strip()
    c.must("cluster", "rotate")
    refusal = 403 if control else c.ask(1, "/v1/tokens/replay", "DELETE", token=old)[0]
    kept = c.ask(0, "/v1/tables", token=token)[0]
    new = Path(c.admin, "secrets", "token").read_text().strip()
    revoked = c.ask(1, "/v1/tokens/replay", "DELETE", token=new, timeout=90)[0]
    saw = f"the old token gets {refusal}, the created one then {kept}, and the new one {revoked}"
    return (refusal, kept, revoked) != (403, 200, 200), saw
