"""A post with `badLines=skip` has two captures, and between them over 1 MiB that is no CDX line, as the NULs
that a crash leaves in a file. The two must be stored. In the control the bad line is just under 1 MiB."""

from cases.cdx._outback import cdx_line, post, query
from cases.rig.local import LocalCluster


def show(control):
    cluster = LocalCluster(3)
    bad = "\0" * ((1 << 20) + (-100 if control else 100)) + "\n"
    text = cdx_line("http://example.org/a") + bad + cdx_line("http://example.org/b")
    status, said = post(cluster, text, "?badLines=skip")
    found, lines = query(cluster, url="example.org/*")
    return (found, len(lines)) != (200, 2), f"the post gets {status}: {said[:200]}"
