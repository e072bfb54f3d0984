"""A machine is lost, and thin links make the repair slow. A crawler posts a stored line again, and
gets 200, so the line must be on two machines. Then its other holder is lost. The line must still be read.
In the control the posted line is a new one of the same range."""

from cases.appends._posts import lines, post
from cases.rig.basics import need_luck, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5, memory="256M")
    c.must("submit", "t", "-u", "--part-size", "2M", "--mirror", "before-commit", stdin=lines(200_000))
    assert post(c, "/outback/t", lines(1, 1))[0] == 200
    parts = c.json("ls", "t", "--json")["parts"]
    leader = c.leader_number()
    members = {"n" + one["machine"][1:] for one in c.config()["etcd"]}
    spared = [
        number
        for number, part in enumerate(parts)
        if f"n{leader}" not in part["nodes"] and not set(part["nodes"]) <= members
    ]
    need_luck(spared, "a range whose holders the catalogue can do without")
    part = parts[number := spared[-1]]
    first, second = (int(name[1:]) for name in part["nodes"])
    stored = c.must("cat", "t", "--part", number).splitlines(True)
    line = stored[len(stored) // 2].replace(b"crawl0", b"crawl9" if control else b"crawl0")
    c.slow_links("500kbit")
    c.kill(first)
    until(lambda: c.table("t")["at_risk"], "the repair")
    answer = post(c, "/outback/t", line, leader)
    c.kill(second)
    c.slow_links("1gbit")
    status, out, said = c.attempt("cat", "t", "--prefix", line.split()[0].decode(), timeout=60)
    return answer[0] == 200 and line not in out, f"the post got {answer}; cat exits {status}: {said[-300:]}"
