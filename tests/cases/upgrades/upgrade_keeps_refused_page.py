"""Release 0.8.0 commits a night with a failed download among its files: a page behind blank lines. After the
upgrade, the same nightly command must refuse that file. The control adds `--from-scratch`."""

from cluster_fixture import BINARY

from cases.rig.basics import ROOT, need
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_text, write
from cases.runner import OLD_RELEASE

ALL = range(3)


def show(control):
    need((old := OLD_RELEASE.with_name("0.8.0")).exists(), "the program of 0.8.0")
    write("in/1", [url_text("a", 50_000)])
    write("in/2", [b" \r\n" * 3000 + b"<!DOCTYPE html>\n<html><body>404</body></html>\n"])
    c = HostCluster(len(ALL), program=old)
    c.must(*(night := ("submit", "t", "--shared", f"{ROOT}/in/*", "--mirror", "before-commit")))
    c.stop(*ALL)
    c.program = BINARY
    c.start(*ALL)
    c.ready()
    write("in/3", [url_text("b", 100)])
    status, _, said = c.attempt(*night, *["--from-scratch"] * control)
    if status != 0:
        return "HTML" not in said, f"refused: {said[-200:]}"
    has_page = b"<!DOCTYPE html>" in c.keys("t")
    return has_page, f"exit 0, and the page is {'' if has_page else 'not '}in the table"
