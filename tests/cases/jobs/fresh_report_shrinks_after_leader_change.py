"""Small jobs commit, one after another, and the leader is killed now and then. The report of a job that has
ended must not count fewer bytes after the kill than before, unless `unknown` names a node. In the control,
followers are killed."""

import random
import threading
import time

from cases.rig.basics import wait
from cases.rig.hosts import HostCluster
from cases.rig.inputs import url_lines, write

WAYS: list[list[str]] = [[], ["--from-scratch"], ["--mirror", "never"]]


def show(control, gently=False):
    c = HostCluster(5)
    files = [write(f"keys{number}", url_lines(f"night{number}", 5000)) for number in range(3)]
    first, stop = {}, threading.Event()

    def counts(job):
        report = c.json_if_any("job", "report", job)
        return report and not report["unknown"] and report["bytes"]

    def work(table):
        while not stop.is_set():
            words = ["--keep", 1, *random.choice(WAYS), random.choice(files)]
            job = c.attempt("submit", table, "--detach", *words)[1].decode().strip()
            if job and c.attempt("job", "wait", job)[0] == 0 and (seen := counts(job)):
                first[job] = seen
            time.sleep(random.uniform(0, 0.6))

    for table in "ab":
        threading.Thread(target=work, args=(table,), daemon=True).start()
    end, kills = time.time() + 80, 0
    try:
        while time.time() < end:
            time.sleep(random.uniform(1, 2))
            victim = (int(c.ready()["leader"][1:]) + control) % 5
            known = len(first)
            wait(lambda known=known: len(first) > known, 5, 0.005)  # a job has just ended
            latest = [(job, seen) for job in list(first)[-4:] if (seen := counts(job))]
            c.stop(victim, kill=not gently)
            kills += 1
            c.start(victim)
            c.ready()
            time.sleep(2)
            for job, before in latest:
                if (now := counts(job)) and any(now[name] < before[name] for name in before):
                    return True, f"after kill {kills}, a report went from {before} to {now}"
    finally:
        stop.set()
    return False, f"{len(first)} reports outlasted {kills} kills"
