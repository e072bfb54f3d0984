"""An earlier release is sorting shared gzip files when all nodes are stopped for the upgrade. Some nodes have
sorted their share, and some have not. The job may fail, but a table that it commits must be its input. In the
control the new release had begun the job."""

import glob
import gzip
from collections import Counter

from cluster_fixture import BINARY, wait_until

from cases.upgrades._last_release import last_release
from cases.rig.basics import ROOT, need, need_luck
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write
from cases.runner import OLD_RELEASE

ALL = range(4)


def show(control, from_0_7_0=False, doubled=False):
    old = last_release() if from_0_7_0 else OLD_RELEASE.with_name("0.6.0")
    need(old.exists(), "the program of 0.6.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(len(ALL), program=BINARY if control else old)
    files = [url_lines(f"file{number}-", 20_000) for number in range(12 if doubled else 14)]
    files[-1 if doubled else 0] += [b"slow to sort\n"] * 3_000_000  # but small when packed
    for number, lines in enumerate(files):
        write(f"in/{number:02}.gz", [gzip.compress(b"".join(lines), 6)])

    def sorted_shares():
        return len(glob.glob(f"{c.data}/n*/data/{job}/source-*"))

    # On a busy machine, the last sort may end while the nodes stop. Then the set-up begins again.
    for table in "tuvwx":
        job = c.detach("submit", table, "--shared", ROOT + "/in/*.gz")
        wait_until(lambda: sorted_shares() > 0, "the first sort")
        c.stop(*ALL)
        if 0 < (done := sorted_shares()) < len(ALL):
            break
        c.start(*ALL)
        c.ready()
    need_luck(0 < done < len(ALL), "all sorts had ended")
    c.program = BINARY
    c.start(*ALL)
    c.ready()

    status, _, said = c.attempt("job", "wait", job)
    if status != 0:
        assert status == 1 and not control, said
        return False, f"the job failed: {said}"
    wanted, got = Counter(line[:-1] for lines in files for line in lines), Counter(c.keys(table))
    lost, extra = (wanted - got).total(), (got - wanted).total()
    return got != wanted, f"{done} sorts had ended; the job commits with {lost} keys lost and {extra} doubled"
