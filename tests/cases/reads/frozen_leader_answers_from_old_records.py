"""The leader is frozen with its clocks. Under the next one, a view is removed and a table is made. The old
one resumes, and its links return three seconds later. Two commands on its host meanwhile create that view
again, and remove that table. In the control, its clocks run on.

Neither may be answered from the old records, by which the view exists and the table does not."""

import subprocess
import time

from cases.reads._frozen import FreezingCluster
from cases.rig.basics import shell


def show(control):
    c = FreezingCluster(4)
    c.put("t", [b"key\n"], "--mirror", "before-commit")
    c.must("view", "create", "v", "t")
    leader = c.leader_number()

    def routes(verb):
        for other in set(range(c.size)) - {leader}:
            shell(f"ip -n m{leader} route {verb} blackhole {c.host(other)}")

    with c.frozen_machine(leader, with_clocks=not control):
        c.must("view", "rm", "v")
        c.put("new", [b"key\n"])
        routes("add")
        commands = [
            subprocess.Popen(["ip", "netns", "exec", f"m{leader}", *c.argv(*words)], stderr=subprocess.PIPE)
            for words in (("view", "create", "v", "t"), ("rm", "new"))
        ]
    time.sleep(3)
    routes("del")
    said = [command.communicate(timeout=90)[1].decode() for command in commands]
    views = [view["name"] for view in c.json("view", "list", "--json")["views"]]
    seen = [command.returncode for command in commands], views, c.tables()
    return seen != ([0, 0], ["v"], ["t"]), f"(exits, views, tables): {seen}; they said {said}"
