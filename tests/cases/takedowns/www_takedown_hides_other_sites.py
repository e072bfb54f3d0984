"""Takes down the domains `*.www4711.test` and `*.www.gov.example`, beside sites that are not under them.

The control's domains start with `web`.
"""

from cases.cdx._outback import cdx_line, must_post, shown_urls
from cases.rig.local import LocalCluster

OTHERS = {"http://library.test/", "http://news.paper.test/a", "http://tax.gov.example/"}


def show(control):
    cluster = LocalCluster(3)
    start = "web" if control else "www"
    domains = [f"{start}4711.test", f"{start}.gov.example"]
    unwanted = {f"http://{sub}{domain}/x" for domain in domains for sub in ("", "m.")}
    must_post(cluster, "".join(map(cdx_line, OTHERS | unwanted)))
    said = [cluster.attempt("takedown", "add", "t", "--url", f"*.{domain}")[::2] for domain in domains]
    hidden = sorted(OTHERS - shown_urls(cluster))
    return bool(hidden), f"the takedowns give {said}; other sites that are hidden: {hidden}"
