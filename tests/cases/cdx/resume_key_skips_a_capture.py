"""A resume key falls between two captures of one URL and second. The first is then removed."""

from cases.rig.local import LocalCluster

FIRST = b'org,example)/ 20200101000000 {"url": "http://example.org/", "status": "301"}\n'
SECOND = b'org,example)/ 20200101000000 {"url": "https://example.org/", "status": "200"}\n'
THIRD = b'org,example)/ 20210101000000 {"url": "https://www.example.org/", "status": "200"}\n'
QUERY = "/v1/tables/t/cdx?url=example.org&showResumeKey=true&fl=original"


def show(control):
    cluster = LocalCluster(3, memory="64M", timeout=200)
    # In the control the first capture is a second earlier.
    first = FIRST.replace(b"20200101000000", b"20191231235959") if control else FIRST
    cluster.run("submit", "t", stdin=first + SECOND + THIRD)
    key = cluster.ask(0, QUERY + "&limit=1")[1].split()[-1].decode()
    cluster.run("submit", "t", stdin=SECOND + THIRD)
    status, body, _ = cluster.ask(0, QUERY + "&resumeKey=" + key)
    return (
        status == 200 and b"https://example.org/" not in body.split(),
        f"going on in version 2 gave {status} {body!r}",
    )
