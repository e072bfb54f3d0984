"""A download was saved with its reply's headers, as by `curl -i`. They take 5 KiB, because of a long
Content-Security-Policy, and the body is a 404 page. HTTP headers that a failed download leaves must fail the
job. In the control, the headers are short."""

from cases.rig.inputs import write
from cases.rig.local import LocalCluster


def show(control):
    policy = b" ".join(b"cdn-%03d.example.org" % n for n in range(2 if control else 250))
    headers = [b"HTTP/2 404", b"content-type: text/html", b"content-security-policy: default-src " + policy]
    page = b"<!DOCTYPE html>\n<html><head><title>Not found</title></head>\n<body></body></html>\n"
    write("cdx-00001.gz", [b"\r\n".join([*headers, b"", page])])
    c = LocalCluster(3)
    status, _, said = c.attempt("submit", "t", "cdx-00001.gz")
    if status != 0:
        assert "cdx-00001.gz" in said, said
        return False, said
    return True, f"it committed {[key[:30] for key in c.keys('t')]}"
