"""A machine is lost, and thin links make the repair slow. A line is posted to a range that has both copies.
If that is confirmed, the version that it made must survive the loss of one more machine. Either way, the post
must be taken once the links allow the repair. In the control the links are fast."""

from concurrent.futures import ThreadPoolExecutor, wait

from cases.appends._posts import append, lines
from cases.rig.basics import need_luck, until
from cases.rig.machines import MachineCluster


def show(control):
    c = MachineCluster(5, memory="256M")
    stored = lines(200_000)
    c.must("submit", "t", "--mirror", "before-commit", stdin=stored)
    holders, leader = c.holders("t"), c.leader_number()
    members = {"n" + one["machine"][1:] for one in c.config()["etcd"]}
    choices = [
        (first, second, number)
        for first, second in holders
        for number, others in enumerate(holders)
        if f"n{leader}" not in (first, second) and not {first, second} <= members and first not in others
    ]
    need_luck(choices, "a range whose holders the catalogue can do without")
    first, second, number = choices[0]
    part = c.must("cat", "t", "--part", number).splitlines(True)
    line = part[len(part) // 2].replace(b"crawl0", b"crawl9")
    c.slow_links("1gbit" if control else "500kbit")
    c.kill(int(first[1:]))
    until(lambda: control or c.table("t")["at_risk"], "the repair")
    with ThreadPoolExecutor() as pool:
        posting = pool.submit(append, c, "t", line, node=leader)
        if not wait([posting], 10).done:
            c.slow_links("1gbit")
        answer = posting.result()
    c.kill(int(second[1:]))
    c.slow_links("1gbit")
    status, out, said = c.attempt("cat", "t", timeout=60)
    is_whole = out.splitlines() == sorted((stored + line).splitlines())
    return answer[0] != 200 or not is_whole, f"the post got {answer}; cat exits {status}: {said[-300:]}"
