"""The read-only token, which every replay server holds, asks what was taken down and why.
Control: a wrong token."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "t", stdin=b"org,example)/\norg,other)/\n")
    c.must("takedown", "add", "t", "--prefix", "org,example)/", "--reason", "a sealed order")
    token = "wrong" if control else c.reader_token
    status, body = c.ask(0, "/v1/tables/t/takedowns", token=token)[:2]
    return b"sealed" in body or b"org,example" in body, f"{status}: {body[:200]}"
