"""A client pages through NAME@VERSION, as the manual advises, in the way of cdx_toolkit's `iter`: status 400
or an empty answer is the end, 404 an empty page, and any other status an error. After the first page, two
nights commit, which drops that version. The client must get every capture, or an error. In the control, the
table keeps three versions."""

from cases.rig.basics import until
from cases.rig.inputs import captures
from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3, memory="64M")
    night = ("submit", "t", "--mirror", "before-commit", "--keep", 3 if control else 2)
    c.must(*night, stdin=captures(45_000))
    found = 0
    for page in range(100):
        status, body, _ = c.ask(0, f"/v1/tables/t@1/cdx?url=example.org/*&output=json&page={page}")
        if status == 400 or (status, body) == (200, b""):
            return found != 45_000, f"{found} of 45000 captures, and then page {page} ends it: {body[:90]!r}"
        if status not in (200, 404):
            assert not control, body
            return False, f"the client reports status {status}"
        found += body.count(b"\n") if status == 200 else 0
        if page == 0:
            for more in (1, 2):
                c.must(*night, stdin=captures(45_000 + more))
            until(lambda: control or c.attempt("ls", "t@1")[0] == 1, "version 1 to go")
    return True, "the client asks for pages without end"
