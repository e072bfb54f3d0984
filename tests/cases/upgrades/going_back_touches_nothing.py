"""A cluster is upgraded from 0.9.0 and takes a merge. The programs of 0.7.0 to 0.9.0 must then refuse its
data folders, and change no data in them. In the control they are not started."""

from pathlib import Path

from cluster_fixture import BINARY

from cases.rig.basics import need, wait
from cases.rig.hosts import HostCluster
from cases.runner import OLD_RELEASE

ALL = range(3)


def show(control):
    programs = [OLD_RELEASE.with_name(release) for release in ("0.7.0", "0.8.0", "0.9.0")]
    need(all(map(Path.exists, programs)), "earlier releases: run scripts/setup-old-release in a full clone")
    c = HostCluster(len(ALL), program=programs[-1])
    c.must("submit", "t", stdin=b"a\n")
    c.stop(*ALL)
    c.program = BINARY
    c.start(*ALL)
    c.ready()
    c.must("merge", "t", stdin=b"b\n")
    c.stop(*ALL)

    def contents():
        # Before it looks at the version, 0.8.0 writes the remembered cluster file again, in another order.
        paths = [path for path in Path(c.data).glob("n*/**/*") if not path.match("agreed/bundle")]
        return {(path, path.read_bytes()) for path in paths if path.is_file()}

    before, started = contents(), []
    assert before
    for program in [] if control else programs:
        c.start(*ALL, program=program)
        if not wait(lambda: not any(map(c.running, ALL)), 20):
            started.append(program.name)
        c.stop(*ALL)
    changed = sorted({path.name for path, _ in before ^ contents()})
    c.start(*ALL)
    c.ready()
    got = c.attempt("cat", "t")[1]
    return bool(started or changed) or got != b"a\nb\n", f"ran: {started}; changed: {changed}; cat: {got}"
