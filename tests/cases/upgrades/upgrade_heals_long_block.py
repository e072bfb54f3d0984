"""Release 0.8.0 commits a table with a block that its own readers refuse, and sets both copies aside. After
the upgrade the table must be read and mirrored, with no other step. In the control, no block is that long."""

from cluster_fixture import BINARY, run
from sorted_keys import as_lines

from cases.rig.basics import ROOT, need, wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import write_keys
from cases.runner import OLD_RELEASE
from cases.jobs.long_cdx_line_commits_unreadable import odd_lines


def show(control):
    old = OLD_RELEASE.with_name("0.8.0")
    need(old.exists(), "the program of 0.8.0: run scripts/setup-old-release in a full clone")
    c = HostCluster(3, program=old, memory="1G")
    shares = [run("gen", "captures", "--bytes", size).stdout.splitlines() for size in ("40M", "20M", "1M")]
    shares[1] += odd_lines(1_000_000 if control else 1 << 20)
    for node, keys in enumerate(shares):
        write_keys(f"{ROOT}/in/n{node}", keys)
    # A splitter may fall between the odd lines, and the job fails if n1 owns them.
    for table in (f"t{number}" for number in range(30)):
        has_committed = c.attempt("submit", table, "--local", ROOT + "/in/{node}")[0] == 0
        if has_committed and (control or wait(lambda: c.table(table)["unreadable"], 5)):
            break
    else:
        raise AssertionError("no table was unreadable")
    c.stop(*range(3))
    c.program = BINARY
    c.start(*range(3))
    c.ready()
    is_safe = wait(lambda: c.is_safe(table), 60)
    status, out, said = c.attempt("cat", table)
    is_whole = out == as_lines(sorted(key for keys in shares for key in keys))
    return not (is_safe and is_whole), f"{table} is safe: {is_safe}; cat exits {status}: {said}"
