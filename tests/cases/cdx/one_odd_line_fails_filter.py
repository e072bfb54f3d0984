"""One CDX line of 101 has a space in its key, and a query filters by status. In the control, none has."""

from cases.rig.local import LocalCluster


def show(control):
    paths = [*(f"p{n}" for n in range(100)), "a-b" if control else "a b"]
    c = LocalCluster(3, memory="64M")
    c.must("submit", "t", stdin="".join(f"org,example)/{path} 2014 u m 200 A 9\n" for path in paths).encode())
    status, body, _ = c.ask(0, "/v1/tables/t/cdx?url=example.org/*&filter=status:200")
    lines = body.count(b"\n")
    return status != 200 or lines < 100, f"status {status}, {lines} lines: {body[:250]!r}"
