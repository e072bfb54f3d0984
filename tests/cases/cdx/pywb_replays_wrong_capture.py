"""Sends the look-ups that pywb sends with the documented api_url, for captures as its indexer keys them."""

from cases.rig.local import LocalCluster

KEY = "org,example)/search?__wb_method=post&q="
CAPTURES = {
    name: f'{key} {time} {{"url": "http://example.org/search"}}\n'.encode()
    for name, key, time in [
        ("other", KEY + "a", "20200101000000"),
        ("lines", KEY + "onetwo", "20200101000000"),  # the form had "one", CRLF, "two"
        ("space", KEY + "red%20shoes", "20200101000000"),  # the form had "red shoes "
        ("early", "org,example)/search", "20100101000000123"),
        ("late", "org,example)/search", "20200101000000123"),
    ]
}


def show(control):
    post = "http://example.org/search?__wb_method=POST&q="
    asked = {
        "lines": (post + ("onetwo" if control else "one%0D%0Atwo"), "20200101"),
        "space": (post + ("red%20shoes" if control else "red%20shoes%20"), "20200101"),
        "late": ("", "20200101000000" if control else "20200101000000123"),
    }
    missed = []
    cluster = LocalCluster(3, memory="64M", timeout=200)
    cluster.run("submit", "t", stdin=b"".join(CAPTURES.values()))
    for name, (alt_url, closest) in asked.items():
        status, body, _ = cluster.ask(
            0,
            f"/v1/tables/t/cdx?url=http%3A//example.org/search"
            f"&alt_url={alt_url}&closest={closest}&sort=closest&limit=100&matchType=exact",
        )
        if not body.startswith(CAPTURES[name]):
            missed.append(f"{name}: {status} {body[:40]!r}")
    return bool(missed), f"{len(missed)} of 3 stored captures were not found {missed}"
